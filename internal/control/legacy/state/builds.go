// Code generated from version 0.1.0, by leaving out what applying an entry does not need. DO NOT EDIT.

package state

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/legacy/fleet"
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
