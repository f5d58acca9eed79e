package rollout

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// stores is what each linked store says that it holds.
type stores struct {
	holding map[string]map[string]bool
	// changes counts inventories, and checked is where each service stood when it last had no news.
	changes uint64
	checked map[string][2]uint64
}

func newStores() *stores {
	return &stores{holding: map[string]map[string]bool{}, checked: map[string][2]uint64{}}
}

// Inventory takes a store's list of the builds that it holds whole, verified and synced.
func (l *Leader) Inventory(store string, inventory *api.Inventory) {
	holding := map[string]bool{}
	for _, build := range inventory.GetBuilds() {
		holding[build] = true
	}
	l.stores.holding[store] = holding
	l.stores.changes++
}

// StoreLost says that a store has fallen silent. Its disk still counts, until it says otherwise or is retired.
func (l *Leader) StoreLost(store string) { delete(l.stores.holding, store) }

func (s *stores) anyLinked() bool { return len(s.holding) > 0 }

func (s *stores) anyHolds(build string) bool {
	for _, holding := range s.holding {
		if holding[build] {
			return true
		}
	}
	return false
}

// news returns a command for the newest build whose stores are not as the replicated state has them, or nil.
func (s *stores) news(svc *state.Service) *api.Command {
	at := [2]uint64{s.changes, svc.ChangedIndex}
	if s.checked[svc.Name()] == at {
		return nil
	}
	for _, b := range slices.Backward(svc.Builds) {
		holders := slices.DeleteFunc(slices.Clone(b.Stores), func(store string) bool { return s.holding[store] != nil })
		for store, holding := range s.holding {
			if holding[b.Id] {
				holders = append(holders, store)
			}
		}
		slices.Sort(holders)
		if !slices.Equal(holders, b.Stores) {
			return &api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: b.Id, Stores: holders}}}
		}
	}
	s.checked[svc.Name()] = at
	return nil
}
