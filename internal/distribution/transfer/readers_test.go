package transfer

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
)

func inRack(rack string) *api.Selector {
	return &api.Selector{Labels: map[string]*api.Values{"rack": {AnyOf: []string{rack}}}}
}

// withholdsFrom reports whether the member has a watch of the peer that it does not answer.
func (m *member) withholdsFrom(peer *member) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := m.contacts[peer.node.Name]
	return c != nil && c.link != nil && len(c.link.withheld) > 0
}

func TestAHostGetsOnlyTheBuildsOfServicesThatSelectIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	store, insider, outsider := f.addStore("east"), f.addHosts("east", "in", 1)[0], f.addHosts("east", "out", 1)[0]
	b := f.newBuild(1 << 20)
	store.SetHosts(service, inRack("in"))
	insider.SetHosts(service, inRack("in"))
	store.putAll(b)
	f.arrange(insider, outsider)
	want(b, insider, outsider)
	f.await(b, insider)

	for _, source := range []*member{store, insider} {
		eventually(t, source.node.Name+" to be asked", func() bool { return source.withholdsFrom(outsider) })
	}
	if _, begun := outsider.Cache.Get(b.stage.Build); begun {
		t.Fatal("a host of another service has the manifest")
	}

	// It may only have had its goal sooner.
	store.SetHosts(service, nil)
	insider.SetHosts(service, nil)
	f.await(b, outsider)
}

func TestNoDeltaIsMadeAgainstAnotherServicesBuild(t *testing.T) {
	t.Parallel()
	store := newFleet(t).addStore("east")
	store.SetHosts("vault", inRack("in"))
	store.SetServices(map[string][]string{"own": {service}, "older": {service}, "foreign": {"vault"}, "shared": {"vault", service}})
	outsider := &link{peer: &swarm.Peer{Node: &api.Node{Role: api.Role_ROLE_HOST, Rack: "out"}}}
	store.mu.Lock()
	defer store.mu.Unlock()
	for asked, want := range map[string]string{"older": "older", "shared": "shared", "foreign": "", "unknown": ""} {
		if got := store.baseFor(outsider, swarm.Upload{Build: "own", Base: asked}); got != want {
			t.Errorf("for the base %s, the store uses %q", asked, got)
		}
	}
}

func TestAHostWithNewLabelsIsServedOnALinkThatItMadeWithItsOld(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	store, host, b := f.addStore("east"), f.addHosts("east", "r0", 1)[0], f.newBuild(1<<20)
	store.SetHosts(service, &api.Selector{Labels: map[string]*api.Values{"tier": {AnyOf: []string{"web"}}}})
	store.putAll(b)
	f.arrange(host)
	eventually(t, "the link to age", func() bool {
		store.mu.Lock()
		defer store.mu.Unlock()
		c := store.contacts[host.node.Name]
		return c != nil && c.link != nil && store.now()-c.link.madeAt > staleLabelsAfter
	})

	relabelled := proto.CloneOf(host.Identity.Node())
	relabelled.Labels = map[string]string{"tier": "web"}
	if err := host.Identity.AdoptCredentials(must(f.Credentials(relabelled, nil))); err != nil {
		t.Fatal(err)
	}
	want(b, host)
	f.await(b, host)
}
