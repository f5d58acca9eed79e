package rollout

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// lastResortAfter is long enough for a store to have deleted the builds that were given up first.
const lastResortAfter = 2 * fleet.UnlistedGrace

// A shortage is a connected store's lack of room.
type shortage struct {
	since time.Duration // zero until the next call of checkRoom
	lasts bool          // for longer than lastResortAfter
}

func (s *stores) noteRoom(store string, short bool) {
	if !short {
		delete(s.short, store)
	} else if s.short[store] == nil {
		s.short[store] = &shortage{}
	}
}

func (s *stores) checkRoom(now time.Duration) {
	for _, short := range s.short {
		if short.since == 0 {
			short.since = now
		} else if now > short.since+lastResortAfter && !short.lasts {
			short.lasts = true
			s.changes++
		}
	}
}

func (s *stores) shortOfRoom() bool { return len(s.short) > 0 }

// areFull reports whether no new build can become ready, because stores that have long been short of room refuse it.
func (s *stores) areFull() bool {
	var working []string
	for store := range s.inventories {
		if short := s.short[store]; short == nil || !short.lasts || !s.failing[store] {
			working = append(working, store)
		}
	}
	return len(working) < len(s.inventories) && len(s.replicated.StoreRegions(working)) < branch.ReadyRegions
}

// makeRoom returns a command by which a service gives up builds, or nil.
func (s *stores) makeRoom(svc *state.Service) *api.Command {
	if !s.shortOfRoom() {
		return nil
	}
	lastResort := s.areFull()
	if len(svc.DispensableBuilds(lastResort)) == 0 {
		return nil
	}
	return &api.Command{Kind: &api.Command_GiveUpBuilds{GiveUpBuilds: &api.GiveUpBuilds{LastResort: lastResort}}}
}
