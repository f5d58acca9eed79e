package rollout

import (
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// storeGrace is how long a build stays ready on the last word of a store that is out of reach. It outlasts a failover or a
// short break in the network, which cannot be told from the loss of the store.
const storeGrace = 30 * time.Second

// stores holds the inventory of each connected store, and brings the replicated state up to date with them. A build becomes
// ready only on the word of stores that are connected.
type stores struct {
	inventories map[string]map[string]bool // by store, then by build
	// forgotten has, by store, the builds that it keeps although the controllers have forgotten them.
	forgotten map[string][]*api.Build
	away      map[string]*absence // the stores that are not connected
	// changes counts the changes to the fields above.
	changes uint64
	// upToDate has, for each service, the moment at which its builds were last found to need no update.
	upToDate map[string]storesVersion
}

type absence struct {
	countsUntil time.Duration // zero until the next call of checkAbsences
	overdue     bool
}

type storesVersion struct{ changes, serviceIndex uint64 }

func newStores() *stores {
	return &stores{
		inventories: map[string]map[string]bool{}, forgotten: map[string][]*api.Build{}, away: map[string]*absence{},
		upToDate: map[string]storesVersion{},
	}
}

// Inventory takes a store's list of the builds that it holds whole, verified and synced.
func (s *stores) Inventory(store string, inventory *api.Inventory) {
	builds := map[string]bool{}
	for _, build := range inventory.GetBuilds() {
		builds[build] = true
	}
	s.inventories[store], s.forgotten[store] = builds, inventory.GetForgotten()
	delete(s.away, store)
	s.changes++
}

// StoreLost says that a store has disconnected, or has yet to connect to this leader.
func (s *stores) StoreLost(store string) {
	delete(s.inventories, store)
	delete(s.forgotten, store)
	if s.away[store] == nil {
		s.away[store] = &absence{}
	}
	s.changes++
}

// checkAbsences notes which stores have been away for longer than storeGrace.
func (s *stores) checkAbsences(now time.Duration) {
	for _, a := range s.away {
		if a.countsUntil == 0 {
			a.countsUntil = now + storeGrace
		} else if now > a.countsUntil && !a.overdue {
			a.overdue = true
			s.changes++
		}
	}
}

// holders returns the stores that count for a build, and those that had it and are out of reach.
func (s *stores) holders(b *api.Build) (counted, absent []string) {
	for store, builds := range s.inventories {
		if builds[b.Id] {
			counted = append(counted, store)
		}
	}
	// The last word of a store may keep a build ready, but may not help to make it so.
	mayBecomeReady := b.Ready == nil && len(counted) > 0
	for _, store := range slices.Concat(b.Stores, b.AbsentStores) {
		switch a := s.away[store]; {
		case s.inventories[store] != nil:
		case mayBecomeReady || a != nil && a.overdue || slices.Contains(b.AbsentStores, store):
			absent = append(absent, store)
		default:
			counted = append(counted, store)
		}
	}
	slices.Sort(counted)
	slices.Sort(absent)
	return counted, absent
}

func (s *stores) anyConnected() bool { return len(s.inventories) > 0 }

// InSomeStore reports whether a connected store holds the build.
func (s *stores) InSomeStore(build string) bool {
	for _, builds := range s.inventories {
		if builds[build] {
			return true
		}
	}
	return false
}

// missing reports whether some stores are connected, and none of them holds the build.
func (s *stores) missing(build string) bool { return s.anyConnected() && !s.InSomeStore(build) }

// lostBuild returns the stable build of any of the service's stages that no store has, or "".
// A store that is out of reach is taken to have what it last had.
func (s *stores) lostBuild(svc *state.Service) string {
	for _, stage := range svc.Stages {
		if len(stage.Good) == 0 {
			continue
		}
		id := stage.Good[0].Build
		if b := svc.Build(id); s.missing(id) && len(b.GetStores())+len(b.GetAbsentStores()) == 0 {
			return id
		}
	}
	return ""
}

// nextUpdate returns a command for the newest build whose recorded stores differ from the inventories, or else for a
// build that the service has forgotten, or nil.
func (s *stores) nextUpdate(svc *state.Service) *api.Command {
	version := storesVersion{s.changes, svc.ChangedIndex}
	if s.upToDate[svc.Name()] == version {
		return nil
	}
	for _, b := range slices.Backward(svc.Builds) {
		if counted, absent := s.holders(b); !slices.Equal(counted, b.Stores) || !slices.Equal(absent, b.AbsentStores) {
			return &api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: b.Id, Stores: counted, AbsentStores: absent}}}
		}
	}
	for _, store := range slices.Sorted(maps.Keys(s.forgotten)) {
		for _, b := range s.forgotten[store] {
			if b.Service == svc.Name() && svc.MayRecover(b) {
				return &api.Command{Kind: &api.Command_RecoverBuild{RecoverBuild: &api.Build{Id: b.Id, SizeBytes: b.SizeBytes}}}
			}
		}
	}
	s.upToDate[svc.Name()] = version
	return nil
}
