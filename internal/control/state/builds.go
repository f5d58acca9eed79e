package state

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// ReadyRegions is how many regions must have a build in a store before it may run.
const ReadyRegions = 2

// Build returns one of the service's builds, or nil.
func (svc *Service) Build(id string) *api.Build {
	for _, b := range slices.Backward(svc.Builds) {
		if b.Id == id {
			return b
		}
	}
	return nil
}

func (svc *Service) registeredAt(build string) int64 {
	return svc.Build(build).GetRegistered().GetFleetMs()
}

// FindBuild returns the build of these services whose id starts with prefix.
func FindBuild(prefix string, services ...*Service) (*api.Build, error) {
	search := search[*api.Build]{what: "build", prefix: prefix}
	for _, svc := range services {
		for _, b := range svc.Builds {
			search.consider(b.Id, b)
		}
	}
	return search.result()
}

func (s *State) registerBuild(svc *Service, by string, req *api.RegisterBuildRequest) error {
	if id, err := hex.DecodeString(req.Build); err != nil || len(id) != sha256.Size || hex.EncodeToString(id) != req.Build {
		return reject(Invalid, "%q is not a build's id, which is the SHA-256 of its manifest in lower-case hex", req.Build)
	}
	if req.SizeBytes < 0 {
		return reject(Invalid, "a build's size cannot be negative")
	}
	if req.Commit != "" && (svc.BuildsElsewhere() || req.Attempt == 0) {
		if _, err := s.commitToPublish(svc, req.Commit, req.Build); err != nil {
			return err
		}
	}

	// Registering a build again resets its age, so that it is not collected during the upload.
	b := svc.Build(req.Build)
	if b == nil {
		b = &api.Build{Id: req.Build, SizeBytes: req.SizeBytes, Service: svc.Name()}
	}
	b.Registered, b.RegisteredBy = s.data.Now, by
	b.UploadBase = svc.chooseBase(req.Bases, b.Id)
	if c := svc.CommitByID(req.Commit); c != nil && c.Built == nil && req.Attempt == c.Rebuilds+1 {
		c.Storing = b.Id
	}
	svc.Builds = append(slices.DeleteFunc(svc.Builds, func(old *api.Build) bool { return old == b }), b)
	return nil
}

// chooseBase returns the build to upload another against, out of those that its publisher holds, or "" if the stores have none.
func (svc *Service) chooseBase(held []string, build string) string {
	if slices.Contains(held, svc.Base()) {
		held = append([]string{svc.Base()}, held...)
	}
	for _, id := range held {
		if id != build && svc.Build(id).GetReady() != nil {
			return id
		}
	}
	return ""
}

func (s *State) buildStored(svc *Service, stored *api.BuildStored) error {
	b := svc.Build(stored.Build)
	if b == nil {
		return reject(NotFound, "build %s is no longer kept", fleet.Short(stored.Build))
	}
	s.setStores(b, stored.Stores)
	return nil
}

// forgetStore removes a store from the holders of every build.
func (s *State) forgetStore(name string) {
	for _, svc := range s.Services() {
		for _, b := range svc.Builds {
			s.setStores(b, slices.DeleteFunc(slices.Clone(b.Stores), func(store string) bool { return store == name }))
		}
		s.refresh(svc)
	}
}

func (s *State) setStores(b *api.Build, stores []string) {
	b.Stores = stores
	switch ready := len(s.StoreRegions(b.Stores)) >= ReadyRegions; {
	case !ready:
		b.Ready = nil
	case b.Ready == nil:
		b.Ready = s.data.Now
	}
}

// StoreRegions returns the regions that the named stores are in.
func (s *State) StoreRegions(stores []string) []string {
	var regions []string
	for _, name := range stores {
		if n := s.byName[name]; n.GetRole() == api.Role_ROLE_STORE && !n.Retired && !s.Revoked(n.PublicKey) {
			regions = append(regions, n.Region)
		}
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// Base returns the build against which a new one is best sent: the newest that both stores and hosts hold. Builders fetch it too,
// so that a delta is encoded once, and travels from there to the stores, the canaries and the other hosts unchanged.
func (svc *Service) Base() string {
	if r := svc.Running(); len(r.GetWaves()) > 0 && r.StageIndex == 0 {
		return r.Release.Build
	}
	return svc.Stable().GetBuild()
}

// BasesToFetch returns the base, and then the build that is likely to follow it, as far as they are ready.
func (svc *Service) BasesToFetch() []string {
	return slices.DeleteFunc([]string{svc.Base(), svc.NextBuild().GetId()}, func(id string) bool { return svc.Build(id).GetReady() == nil })
}

// canaryBase returns the build against which canaries should fetch this one: that of its upload, as long as they still hold it.
func (svc *Service) canaryBase(build string) string {
	base := svc.Build(build).GetUploadBase()
	if base != "" && (base == svc.Stable().GetBuild() || base == svc.fallback().GetBuild()) {
		return base
	}
	return svc.Base()
}

// StoreBase returns the build against which stores should receive this one. They use the same base as its publisher,
// whose deltas they then only have to forward.
func (svc *Service) StoreBase(build string) string {
	if base := svc.Build(build).GetUploadBase(); base != "" && svc.Build(base) != nil {
		return base
	}
	return svc.Base()
}

// prefetchesInOrder returns what the goal has hosts fetch. The builds that canaries have or are waiting for come last. Those are in
// the order in which their uploads began, which the leader chose, so a store finishes one before it takes up the next.
func (svc *Service) prefetchesInOrder() []*api.Stage {
	prefetches := fleet.Stages(svc.Goal)
	for _, b := range svc.Builds {
		wanted := slices.ContainsFunc(prefetches, func(s *api.Stage) bool { return s.Build == b.Id })
		if len(svc.CanaryGroups) > 0 && b.Ready == nil && !wanted {
			prefetch := newPrefetch(b.Id, b.SizeBytes, svc.Base())
			prefetch.ForGroup = true
			prefetches = append(prefetches, prefetch)
		}
	}
	slices.SortStableFunc(prefetches[len(svc.Goal.Stage):], func(a, b *api.Stage) int {
		return cmp.Compare(svc.registeredAt(a.Build), svc.registeredAt(b.Build))
	})
	return prefetches
}

// Catalogue lists the builds that stores must keep: first those that hosts need, and then the rest, newest first.
func (s *State) Catalogue() *api.Catalogue {
	var needed, rest []*api.CatalogueEntry
	for _, svc := range s.Services() {
		wanted := map[string]bool{}
		for _, prefetch := range svc.prefetchesInOrder() {
			wanted[prefetch.Build] = true
			base := !prefetch.ForGroup
			if svc.Build(prefetch.Build).GetUploadBase() != "" {
				// Hosts have deltas against another base, and could send a store only whole chunks.
				amongStores := prefetch.ForGroup || prefetch.Base != svc.StoreBase(prefetch.Build)
				prefetch = newPrefetch(prefetch.Build, prefetch.SizeBytes, svc.StoreBase(prefetch.Build))
				prefetch.ForGroup = amongStores
			}
			needed = append(needed, &api.CatalogueEntry{Service: svc.Name(), Stage: prefetch, Base: base})
		}
		contender := true
		for _, b := range slices.Backward(svc.Builds) {
			contender = contender && b.Ready == nil
			if !wanted[b.Id] {
				prefetch := newPrefetch(b.Id, b.SizeBytes, svc.StoreBase(b.Id))
				rest = append(rest, &api.CatalogueEntry{Service: svc.Name(), Stage: prefetch, Contender: contender})
			}
		}
	}
	return &api.Catalogue{Version: s.data.Serial, Builds: append(needed, rest...)}
}
