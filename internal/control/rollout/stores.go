package rollout

import (
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// stores holds the inventory of each connected store, and brings the replicated state up to date with them.
type stores struct {
	inventories map[string]map[string]bool // by store, then by build
	// forgotten has, by store, the builds that it keeps although the controllers have forgotten them.
	forgotten map[string][]*api.Build
	// received counts the inventories that have come in.
	received uint64
	// upToDate has, for each service, the moment at which its builds were last found to need no update.
	upToDate map[string]storesVersion
}

type storesVersion struct{ inventoriesReceived, serviceIndex uint64 }

func newStores() *stores {
	return &stores{inventories: map[string]map[string]bool{}, forgotten: map[string][]*api.Build{}, upToDate: map[string]storesVersion{}}
}

// Inventory takes a store's list of the builds that it holds whole, verified and synced.
func (s *stores) Inventory(store string, inventory *api.Inventory) {
	builds := map[string]bool{}
	for _, build := range inventory.GetBuilds() {
		builds[build] = true
	}
	s.inventories[store], s.forgotten[store] = builds, inventory.GetForgotten()
	s.received++
}

// StoreLost says that a store has disconnected. Its copies still count, until it reports otherwise or is retired.
func (s *stores) StoreLost(store string) {
	delete(s.inventories, store)
	delete(s.forgotten, store)
}

func (s *stores) anyConnected() bool { return len(s.inventories) > 0 }

// missing reports whether some stores are connected, and none of them holds the build.
func (s *stores) missing(build string) bool {
	for _, builds := range s.inventories {
		if builds[build] {
			return false
		}
	}
	return s.anyConnected()
}

// nextUpdate returns a command for the newest build whose recorded stores differ from the inventories, or else for a
// build that the service has forgotten, or nil.
func (s *stores) nextUpdate(svc *state.Service) *api.Command {
	version := storesVersion{s.received, svc.ChangedIndex}
	if s.upToDate[svc.Name()] == version {
		return nil
	}
	for _, b := range slices.Backward(svc.Builds) {
		holders := slices.DeleteFunc(slices.Clone(b.Stores), func(store string) bool { return s.inventories[store] != nil })
		for store, builds := range s.inventories {
			if builds[b.Id] {
				holders = append(holders, store)
			}
		}
		slices.Sort(holders)
		if !slices.Equal(holders, b.Stores) {
			return &api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: b.Id, Stores: holders}}}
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
