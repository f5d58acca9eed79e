package branch

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// ReadyRegions is how many regions must have a build in a store before it may run.
const ReadyRegions = 2

// keptTrees is how many of the trees that have given the same bytes a build remembers.
const keptTrees = 4

// Build returns one of the service's builds, or nil.
func (br *Branch) Build(id string) *api.Build {
	for _, b := range slices.Backward(br.Builds) {
		if b.Id == id {
			return b
		}
	}
	return nil
}

// RegisteredAt returns the fleet time at which a build's upload last began, in milliseconds, or zero if the build is not kept.
func (br *Branch) RegisteredAt(build string) int64 {
	return br.Build(build).GetRegistered().GetFleetMs()
}

// FindBuild returns the one build in a list whose id starts with prefix.
func FindBuild(prefix string, builds []*api.Build) (*api.Build, error) {
	search := rejection.NewSearch[*api.Build]("build", prefix)
	for _, b := range builds {
		search.Consider(b.Id, b)
	}
	return search.Result()
}

func checkBuild(build string, size int64) error {
	if id, err := hex.DecodeString(build); err != nil || len(id) != sha256.Size || hex.EncodeToString(id) != build {
		return rejection.Invalidf("%q is not a build's id, which is the SHA-256 of its manifest in lower-case hex", build)
	}
	if size < 0 {
		return rejection.Invalidf("a build's size cannot be negative")
	}
	return nil
}

func (br Editor) registerBuild(by string, req *api.RegisterBuildRequest) error {
	if err := checkBuild(req.Build, req.SizeBytes); err != nil {
		return err
	}
	if req.Commit != "" && (br.BuildsElsewhere() || req.Attempt == 0) {
		if _, err := br.commitToPublish(req.Commit, req.Build); err != nil {
			return err
		}
	}

	// Registering a build again resets its age, so that it is not collected during the upload.
	b := br.Build(req.Build)
	if b == nil {
		b = &api.Build{Id: req.Build, SizeBytes: req.SizeBytes, Service: br.Name(), ForTryout: true}
	}
	b.ForTryout = b.ForTryout && req.ForTryout // Bytes that anything else has given too are not only a tryout's.
	b.Registered, b.RegisteredBy = br.registry.Now(), by
	b.ForShip = req.Commit == "" && !req.GivenUp && br.registry.Node(by).GetRole() != api.Role_ROLE_BUILDER
	if tree := req.Tree; tree != nil {
		others := slices.DeleteFunc(slices.Clone(b.Trees), func(old *api.Tree) bool { return proto.Equal(old, tree) })
		b.Trees = lists.Newest(append(others, tree), keptTrees)
	}
	b.UploadBase = br.chooseBase(req.Bases, b.Id, req.Tree)
	if c := br.CommitByID(req.Commit); c != nil && c.Built == nil && req.Attempt == c.Rebuilds+1 {
		c.Storing = b.Id
	}
	br.Builds = append(slices.DeleteFunc(br.Builds, func(old *api.Build) bool { return old == b }), b)
	return nil
}

// MayRecover reports whether the service lacks a build that a store has kept for it, and has room for it.
func (br *Branch) MayRecover(b *api.Build) bool {
	recovered := 0
	for _, known := range br.Builds {
		if known.Id == b.Id {
			return false
		} else if known.Recovered != nil {
			recovered++
		}
	}
	return !br.Deleted && recovered < keptRecoveredBuilds && checkBuild(b.Id, b.SizeBytes) == nil
}

// recoverBuild takes back a build whose registration was lost, so that an operator can ship it. It counts as the oldest.
func (br Editor) recoverBuild(b *api.Build) error {
	if !br.MayRecover(b) {
		return rejection.Conflictf("build %s cannot be recovered", fleet.Short(b.Id))
	}
	br.Builds = slices.Insert(br.Builds, 0, &api.Build{
		Id: b.Id, SizeBytes: b.SizeBytes, Service: br.Name(), Registered: br.registry.Now(), Recovered: br.registry.Now(), ForTryout: b.ForTryout,
	})
	return nil
}

func (br *Branch) buildStored(stored *api.BuildStored) error {
	b := br.Build(stored.Build)
	if b == nil {
		return rejection.NotFoundf("build %s is no longer kept", fleet.Short(stored.Build))
	}
	br.setStores(b, stored.Stores, stored.AbsentStores)
	return nil
}

// ForgetStore removes a store from the holders of every build.
func (br Editor) ForgetStore(name string) {
	without := func(stores []string) []string {
		return slices.DeleteFunc(slices.Clone(stores), func(store string) bool { return store == name })
	}
	for _, b := range br.Builds {
		br.setStores(b, without(b.Stores), without(b.AbsentStores))
		if !IsStored(b) {
			b.Recovered = nil // The store may have been stolen, and have made it up.
		}
	}
}

// ReviewStores works out again which builds are ready, after a recovered member list has perhaps shut some stores out.
func (br Editor) ReviewStores() {
	for _, b := range br.Builds {
		br.setStores(b, b.Stores, b.AbsentStores)
	}
}

// IsStored reports whether any store had the build when it was last heard from.
func IsStored(b *api.Build) bool { return len(b.GetStores())+len(b.GetAbsentStores()) > 0 }

func (br *Branch) setStores(b *api.Build, stores, absent []string) {
	wasHeld := IsStored(b)
	if b.Stores, b.AbsentStores = stores, absent; IsStored(b) {
		b.Lost = nil
	} else if wasHeld {
		b.Lost = br.registry.Now()
	}
	switch ready := len(br.registry.StoreRegions(b.Stores)) >= ReadyRegions; {
	case !ready:
		b.Ready = nil
	case b.Ready == nil:
		b.Ready = br.registry.Now()
	}
}
