package store

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/distribution/transfer"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// fetching starts a host that asks a store for some builds, in this order.
func (r *rig) fetching(region string, from *rigStore, builds ...*build) *cache.Cache {
	id := r.member("host-"+region, api.Role_ROLE_HOST, region)
	disk, err := cache.Open(r.t.TempDir(), cache.Options{})
	must(r.t, err)
	host := transfer.New(transfer.Config{Identity: id, Cache: disk, Listener: listen(r.t, id).Stream(wire.Swarm)})
	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- host.Run(ctx) }()
	r.t.Cleanup(func() { stop(); <-stopped; disk.Close() })
	for _, b := range builds {
		host.SetNeighbourhood(swarm.NewLayout(b.id, []*api.Node{id.Node()}, []*api.Node{from.node}).Neighbourhood(id.Node().Name))
		host.Want(b.id, []*api.Stage{{Build: b.id, SizeBytes: b.source.Manifest.Size()}})
	}
	return disk
}

func TestAStoreKnowsWhoMayFetchABuildAfterARestartWithoutALeader(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	s, private, public := r.store("east"), newBuild(t, random(1<<10)), newBuild(t, random(4<<20))
	r.publish(private)
	r.publish(public)
	r.mu.Lock()
	r.catalogue = catalogue(r.catalogue.Version+1, private.id, public.id)
	r.catalogue.Builds[0].Service = "vault"
	r.catalogue.Hosts = map[string]*api.Selector{"vault": {Labels: map[string]*api.Values{"region": {AnyOf: []string{"east"}}}}}
	r.mu.Unlock()
	await(t, "the store to save the hosts", func() bool {
		return len(loadSeen(filepath.Join(s.path(private), "../../../..", seenName)).Hosts["vault"]) > 0
	})

	s.stop()
	r.mu.Lock()
	r.catalogue = nil
	r.mu.Unlock()
	s.start()

	insider, outsider := r.fetching("east", s, private), r.fetching("west", s, private, public)
	holds := func(disk *cache.Cache, b *build) bool { c, ok := disk.Get(b.id); return ok && c.IsWhole() }
	await(t, "each host to have its own build", func() bool { return holds(insider, private) && holds(outsider, public) })
	if _, begun := outsider.Get(private.id); begun {
		t.Error("a host of another region has the manifest")
	}
}
