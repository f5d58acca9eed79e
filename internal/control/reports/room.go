package reports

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

func (s *Stores) noteRoom(store string, short bool) {
	if !short {
		delete(s.short, store)
	} else if s.short[store] == nil {
		s.short[store] = &shortage{}
	}
}

func (s *Stores) checkRoom(now time.Duration) {
	for _, short := range s.short {
		if short.since == 0 {
			short.since = now
		} else if now > short.since+lastResortAfter && !short.lasts {
			short.lasts = true
			s.changes++
		}
	}
}

// ShortOfRoom reports whether any store is running out of room.
func (s *Stores) ShortOfRoom() bool { return len(s.short) > 0 }

// AreFull reports whether no new build can become ready, because stores that have long been short of room refuse it.
func (s *Stores) AreFull() bool {
	var working []string
	for store := range s.inventories {
		if short := s.short[store]; short == nil || !short.lasts || !s.failing[store] {
			working = append(working, store)
		}
	}
	return len(working) < len(s.inventories) && len(s.replicated.StoreRegions(working)) < branch.ReadyRegions
}

// makeRoom returns a command by which a service gives up builds, or nil.
func (s *Stores) makeRoom(svc *state.Service) *api.Command {
	if !s.ShortOfRoom() {
		return nil
	}
	lastResort := s.AreFull()
	if len(svc.DispensableBuilds(lastResort)) == 0 {
		return nil
	}
	return &api.Command{Kind: &api.Command_GiveUpBuilds{GiveUpBuilds: &api.GiveUpBuilds{LastResort: lastResort}}}
}
