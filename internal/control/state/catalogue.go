package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// prefetchesInOrder returns what the goal has hosts fetch. The builds that canaries have or are waiting for come last. Those are in
// the order in which their uploads began, which the leader chose, so a store finishes one before it takes up the next.
func (svc *Service) prefetchesInOrder() []*api.Stage {
	prefetches := fleet.Stages(svc.Goal)
	for _, b := range svc.Builds {
		wanted := slices.ContainsFunc(prefetches, func(s *api.Stage) bool { return s.Build == b.Id })
		if len(svc.CanaryGroups) > 0 && b.Ready == nil && !wanted {
			prefetch := track.NewPrefetch(b.Id, b.SizeBytes, svc.StoreBase(b.Id))
			prefetch.ForGroup = true
			prefetches = append(prefetches, prefetch)
		}
	}
	slices.SortStableFunc(prefetches[len(svc.Goal.Stage):], func(a, b *api.Stage) int {
		return cmp.Compare(svc.RegisteredAt(a.Build), svc.RegisteredAt(b.Build))
	})
	return prefetches
}

// Catalogue lists the builds that stores must keep: first those that hosts need, and then the rest, newest first.
func (s *State) Catalogue() *api.Catalogue {
	needed, rest := CatalogueEntries(s.Services()...)
	return &api.Catalogue{Version: s.Serial(), History: s.Data().History, Builds: append(needed, rest...)}
}

// CatalogueEntries returns some services' part of the catalogue: the builds that hosts need, and the others.
func CatalogueEntries(services ...*Service) (needed, rest []*api.CatalogueEntry) {
	for _, svc := range services {
		wanted, current := map[string]bool{}, svc.Base()
		for _, prefetch := range svc.prefetchesInOrder() {
			wanted[prefetch.Build] = true
			base := !prefetch.ForGroup || prefetch.Build == current
			if svc.Build(prefetch.Build).GetUploadBase() != "" {
				// Hosts have deltas against another base, and could send a store only whole chunks.
				amongStores := prefetch.ForGroup || prefetch.Base != svc.StoreBase(prefetch.Build)
				prefetch = track.NewPrefetch(prefetch.Build, prefetch.SizeBytes, svc.StoreBase(prefetch.Build))
				prefetch.ForGroup = amongStores
			}
			prefetch = proto.CloneOf(prefetch) // It may be the goal's own.
			prefetch.Stored = len(svc.Build(prefetch.Build).GetStores()) > 0
			needed = append(needed, &api.CatalogueEntry{Service: svc.Name(), Stage: prefetch, Base: base, Held: branch.IsStored(svc.Build(prefetch.Build))})
		}
		contender := true
		for _, b := range slices.Backward(svc.Builds) {
			contender = contender && b.Ready == nil
			if !wanted[b.Id] {
				prefetch := track.NewPrefetch(b.Id, b.SizeBytes, svc.StoreBase(b.Id))
				prefetch.Stored = len(b.Stores) > 0
				if !contender {
					prefetch.Priority = api.Stage_PRIORITY_SPARE
				}
				rest = append(rest, &api.CatalogueEntry{Service: svc.Name(), Stage: prefetch, Contender: contender, Held: branch.IsStored(b)})
			}
		}
	}
	return needed, rest
}
