package transfer

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

func TestAHostThatAskedBeforeItHadItsNewLabelsIsServed(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	store, host, b := f.addStore("east"), f.addHosts("east", "r0", 1)[0], f.newBuild(1<<20)
	store.SetHosts(service, &api.Selector{Labels: map[string]*api.Values{"tier": {AnyOf: []string{"web"}}}})
	store.putAll(b)
	want(b, host)
	f.arrange(host)
	eventually(t, "the build to be withheld", func() bool {
		store.mu.Lock()
		defer store.mu.Unlock()
		c := store.contacts[host.node.Name]
		return c != nil && c.link != nil && len(c.link.withheld) > 0
	})

	relabelled := proto.CloneOf(host.Identity.Node())
	relabelled.Labels = map[string]string{"tier": "web"}
	if err := host.Identity.AdoptCredentials(must(f.Credentials(relabelled, nil))); err != nil {
		t.Fatal(err)
	}
	f.await(b, host)
}
