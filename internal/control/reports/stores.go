package reports

import (
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// storeGrace is how long a build stays ready on the last word of a store that is out of reach. It outlasts a failover or a
// short break in the network, which cannot be told from the loss of the store.
const storeGrace = 30 * time.Second

// maxForgotten bounds the work that one store can make for the leader. An honest one offers more as those are taken back.
const maxForgotten = 10_000

// Stores holds the inventory of each connected store, and brings the replicated state up to date with them. A build becomes
// ready only on the word of stores that are connected.
type Stores struct {
	relays      *Relays
	replicated  *state.State
	short       map[string]*shortage       // by store
	inventories map[string]map[string]bool // by store, then by build
	unchecked   map[string]map[string]bool // likewise, what each has yet to hash after a restart
	failing     map[string]bool            // by store
	behind      map[string]uint32          // by store: how many builds it has yet to get back
	incomplete  map[string]bool            // by store: it has yet to list its bucket
	// forgotten has, by store, the builds that it keeps although the controllers have forgotten them.
	forgotten map[string][]*api.Build
	// forgottenBars has, by store, the bars that it has from before a loss.
	forgottenBars map[string][]*api.ServiceBars
	away          map[string]*absence // the stores that are not connected
	// changes counts the changes to the fields above.
	changes uint64
	// events counts those of the changes that may concern any service. The others concern the builds in moved, which the schedule empties.
	events uint64
	moved  map[string]bool
	// upToDate has, for each service, the moment at which its builds were last found to need no update.
	upToDate map[string]storesVersion
	pace     storePace
}

type absence struct {
	since   time.Duration // zero until the next call of CheckAbsences
	overdue bool
}

type storesVersion struct{ changes, serviceIndex uint64 }

// NewStores returns the record of stores of which none has reported yet.
func NewStores(relays *Relays) *Stores {
	current := relays.known
	s := &Stores{
		replicated: current, relays: relays, short: map[string]*shortage{},
		unchecked: map[string]map[string]bool{}, failing: map[string]bool{}, incomplete: map[string]bool{},
		inventories: map[string]map[string]bool{}, forgotten: map[string][]*api.Build{}, away: map[string]*absence{},
		upToDate: map[string]storesVersion{}, behind: map[string]uint32{}, moved: map[string]bool{}, pace: newStorePace(),
		forgottenBars: map[string][]*api.ServiceBars{},
	}
	for store, since := range current.StoresAway() {
		s.away[store] = &absence{since: fleet.Millis(since)}
	}
	return s
}

// Inventory takes a store's list of the builds that it holds whole, verified and synced.
func (s *Stores) Inventory(store string, inventory *api.Inventory) {
	set := func(list []string) map[string]bool {
		builds := map[string]bool{}
		for _, build := range list {
			builds[build] = true
		}
		return builds
	}
	builds, unchecked := set(inventory.GetBuilds()), set(inventory.GetUnchecked())
	s.noteMoved(s.inventories[store], builds)
	s.noteMoved(s.unchecked[store], unchecked)
	s.noteMoved(set(s.pace.receiving[store]), set(inventory.GetReceiving()))
	sameForgotten := slices.EqualFunc(s.forgotten[store], inventory.GetForgotten(), func(a, b *api.Build) bool { return a.Id == b.Id })
	if s.inventories[store] == nil || s.incomplete[store] != inventory.GetIncomplete() || !sameForgotten {
		s.events++
	}
	s.inventories[store], s.unchecked[store] = builds, unchecked
	s.incomplete[store], s.pace.receiving[store] = inventory.GetIncomplete(), inventory.GetReceiving()
	s.forgotten[store] = inventory.GetForgotten()[:min(len(inventory.GetForgotten()), maxForgotten)]
	s.forgottenBars[store] = inventory.GetForgottenBars()
	if delete(s.failing, store); inventory.GetFailing() {
		s.failing[store] = true
	}
	if delete(s.behind, store); inventory.GetBehind() > 0 {
		s.behind[store] = inventory.Behind
	}
	s.noteRoom(store, inventory.GetShortOfRoom())
	delete(s.away, store)
	s.changes++
}

func (s *Stores) noteMoved(before, after map[string]bool) {
	for _, pair := range [][2]map[string]bool{{before, after}, {after, before}} {
		for build := range pair[0] {
			if !pair[1][build] {
				s.moved[build] = true
			}
		}
	}
}

// StoreLost says that a store has disconnected, or has yet to connect to this leader.
func (s *Stores) StoreLost(store string) {
	delete(s.inventories, store)
	delete(s.unchecked, store)
	delete(s.incomplete, store)
	delete(s.failing, store)
	delete(s.behind, store)
	delete(s.forgotten, store)
	delete(s.forgottenBars, store)
	delete(s.short, store)
	if s.away[store] == nil {
		s.away[store] = &absence{}
	}
	s.changes++
	s.events++
}

// CheckAbsences notes which stores have been away for longer than storeGrace, or have long been short of room.
func (s *Stores) CheckAbsences(now time.Duration) {
	s.checkRoom(now)
	for _, a := range s.away {
		if a.since == 0 {
			a.since = now
		} else if now > a.since+storeGrace && !a.overdue {
			a.overdue = true
			s.changes++
			s.events++
		}
	}
}

// AbsencesToRecord returns the stores that have been away for longer than it takes to connect, or nil if the log says just that.
func (s *Stores) AbsencesToRecord(current *state.State, now time.Duration) *api.StoresAway {
	since := map[string]int64{}
	for store, a := range s.away {
		if now > a.since+fleet.LinkTimeout && len(current.StoreRegions([]string{store})) > 0 {
			since[store] = a.since.Milliseconds()
		}
	}
	if maps.Equal(since, current.StoresAway()) {
		return nil
	}
	return &api.StoresAway{SinceMs: since}
}

// holders returns the stores that count for a build, and those that had it and are out of reach or have yet to find or check it.
func (s *Stores) holders(b *api.Build) (counted, absent []string) {
	for store, builds := range s.inventories {
		if builds[b.Id] {
			counted = append(counted, store)
		}
	}
	// The last word of a store may keep a build ready, but may not help to make it so.
	mayBecomeReady := b.Ready == nil && len(counted) > 0
	for _, store := range slices.Concat(b.Stores, b.AbsentStores) {
		switch a := s.away[store]; {
		case (s.unchecked[store][b.Id] || s.incomplete[store]) && !s.inventories[store][b.Id]:
			absent = append(absent, store)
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

// AnyStoreConnected reports whether any store has said which builds it has.
func (s *Stores) AnyStoreConnected() bool { return len(s.inventories) > 0 }

// FailingStores names the connected stores that cannot keep builds.
func (s *Stores) FailingStores() []string { return slices.Sorted(maps.Keys(s.failing)) }

// StoresBehind says, by store, how many builds it has yet to get back.
func (s *Stores) StoresBehind() map[string]uint32 { return maps.Clone(s.behind) }

// InReach returns those of a build's stores that have not been lost since they said that they had it.
func (s *Stores) InReach(b *api.Build) []string {
	return slices.DeleteFunc(slices.Clone(b.GetStores()), func(store string) bool { return s.away[store] != nil })
}

// Readiness says whether a build is in stores of two regions now. The log keeps it ready through a short absence of one of them, so that a
// failover resets no train. But that store may be gone for good, and so nobody is told that the build is ready meanwhile.
func (s *Stores) Readiness(b *api.Build) api.Build_Readiness {
	confirmed := slices.DeleteFunc(slices.Clone(b.Stores), func(store string) bool { return !s.inventories[store][b.Id] })
	switch {
	case b.Ready == nil:
		return api.Build_READINESS_NOT_READY
	case len(s.replicated.StoreRegions(confirmed)) < branch.ReadyRegions:
		return api.Build_READINESS_UNKNOWN
	}
	return api.Build_READINESS_READY
}

// InSomeStore reports whether a connected store holds the build, or is checking it.
func (s *Stores) InSomeStore(build string) bool {
	for store, builds := range s.inventories {
		if builds[build] || s.unchecked[store][build] {
			return true
		}
	}
	return false
}

// OnlyCopyInReach returns a build of a store's whose other copies count only on the last word of stores that are gone, or nil.
// That includes the builds of services which a restore has forgotten.
func (s *Stores) OnlyCopyInReach(store string, services []*state.Service) *api.Build {
	keptElsewhere := map[string]bool{}
	for other, builds := range s.forgotten {
		for _, b := range builds {
			keptElsewhere[b.Id] = keptElsewhere[b.Id] || other != store
		}
	}
	for _, b := range s.forgotten[store] {
		if !keptElsewhere[b.Id] && !slices.ContainsFunc(services, func(svc *state.Service) bool { return svc.Name() == b.Service }) {
			return b
		}
	}
	for _, svc := range services {
		for _, b := range svc.Builds {
			elsewhere := slices.ContainsFunc(b.Stores, func(other string) bool { return other != store && s.inventories[other][b.Id] })
			if !elsewhere && len(b.Stores) > 1 && slices.Contains(b.Stores, store) {
				return b
			}
		}
	}
	return nil
}

// MayAloneHave returns a forgotten service of which a store that is out of reach may have the only builds, or is empty. Relays have its goal,
// and no store in reach keeps any.
func (s *Stores) MayAloneHave(store string) string {
	if s.inventories[store] != nil {
		return ""
	}
	lost := s.LostServices()
	for _, builds := range s.forgotten {
		for _, b := range builds {
			lost = slices.DeleteFunc(lost, func(service string) bool { return service == b.Service })
		}
	}
	return append(lost, "")[0]
}

// Missing reports whether some stores are connected, and none of them holds the build.
func (s *Stores) Missing(build string) bool { return s.AnyStoreConnected() && !s.InSomeStore(build) }

// LostBuild returns the stable build of any of the service's stages that no store has, or "".
// A store that is out of reach is taken to have what it last had.
func (s *Stores) LostBuild(svc *state.Service) string {
	for _, stage := range svc.Stages {
		if len(stage.Good) == 0 {
			continue
		}
		id := stage.Good[0].Build
		if b := svc.Build(id); s.Missing(id) && len(b.GetStores())+len(b.GetAbsentStores()) == 0 {
			return id
		}
	}
	return ""
}

// NextUpdate returns a command for the newest build whose recorded stores differ from the inventories, or else for a
// build that the service has forgotten, or else to make room, or nil.
func (s *Stores) NextUpdate(svc *state.Service) *api.Command {
	version := storesVersion{s.changes, svc.ChangedIndex}
	if s.upToDate[svc.Name()] == version {
		return nil
	}
	s.pace.spreading[svc.Name()] = true
	for _, b := range slices.Backward(svc.Builds) {
		if counted, absent := s.holders(b); !slices.Equal(counted, b.Stores) || !slices.Equal(absent, b.AbsentStores) {
			return &api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: b.Id, Stores: counted, AbsentStores: absent}}}
		}
	}
	for _, store := range slices.Sorted(maps.Keys(s.forgotten)) {
		for _, b := range s.forgotten[store] {
			if b.Service == svc.Name() && svc.MayRecover(b) {
				return &api.Command{Kind: &api.Command_RecoverBuild{RecoverBuild: &api.Build{Id: b.Id, SizeBytes: b.SizeBytes, ForTryout: b.ForTryout}}}
			}
		}
	}
	if cmd := s.makeRoom(svc); cmd != nil {
		return cmd
	}
	s.upToDate[svc.Name()] = version
	return nil
}

// EventCount rises with whatever happens to the stores that the rules of any service may depend on.
func (s *Stores) EventCount() uint64 { return s.events }

// TakeMoved returns the builds that some store has gained or lost since the last call, or nil.
func (s *Stores) TakeMoved() (builds map[string]bool) {
	if len(s.moved) > 0 {
		builds, s.moved = s.moved, map[string]bool{}
	}
	return builds
}
