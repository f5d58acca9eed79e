package controller

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leaderdriver"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/relay/statusapi"
)

const (
	// A status costs time and bytes in proportion to the fleet, so a larger fleet's counts are refreshed less often.
	// Decisions are shown at once.
	statusGapPerHost = 8 * time.Microsecond
	minStatusGap     = 20 * time.Millisecond
	// Even finding out whether a status is stale takes time in proportion to the fleet, and steps can be a millisecond
	// apart. So that is done only this many times in one gap.
	looksPerGap = 4
	// When one host leaves, every service's counts are stale. A step spends at most recountFor on them, because permits
	// wait for the step.
	recountFor = 2 * time.Millisecond
	// Counts go to the relays over the links that permits take, so each service may use only 10 kB/s of a link.
	relayGapPerByte = 100 * time.Microsecond
	maxRelayGap     = time.Second
	// A status that may not be renewed says so after this long, and then as often again.
	withheldEvery = 2 * time.Second
)

// statuses keeps every service's status up to date, on this controller's board and at the relays.
type statuses struct {
	board     *statusapi.Board
	byService map[string]*status
}

type status struct {
	value *api.ServiceStatus
	// mark and changedIndex identify what value was computed from, and at is when.
	mark         rollout.StatusMark
	changedIndex uint64
	at           time.Time
	// stale says that the mark has been found to differ. Until then, nextLook is when to compare it again.
	stale    bool
	nextLook time.Time
	// unsent says that the relays have an older value. They get this one no sooner than relayAt.
	unsent  bool
	relayAt time.Time
	// withheldAt is since when the service's record may not be shown, or zero.
	withheldAt time.Time
}

// withhold has the value say for how long it has stood still, and reports whether that has changed it.
func (s *status) withhold() bool {
	if s.withheldAt.IsZero() {
		s.withheldAt = time.Now()
	}
	since := time.Since(s.withheldAt)
	if since < fleet.Millis(s.value.WithheldMs)+withheldEvery {
		return false
	}
	s.value = proto.CloneOf(s.value)
	s.value.WithheldMs, s.unsent = since.Milliseconds(), true
	return true
}

func newStatuses() *statuses {
	return &statuses{board: statusapi.New(), byService: map[string]*status{}}
}

func (all *statuses) update(current *state.State, driver *leaderdriver.Term) {
	all.board.Put(all.refresh(current, driver.Leader))
	complete := all.complete(current)
	if driver.SetStatusesMissing(!complete); complete {
		all.board.Heard()
	}
	for _, s := range all.byService {
		if s.unsent && time.Now().After(s.relayAt) {
			driver.PublishStatus(s.value)
			s.unsent = false
			s.relayAt = time.Now().Add(min(relayGapPerByte*time.Duration(proto.Size(s.value)), maxRelayGap))
		}
	}
}

// refresh computes the statuses that are due, and returns those that have changed.
func (all *statuses) refresh(current *state.State, leader *rollout.Leader) (changed []*api.ServiceStatus) {
	compute := func(svc *state.Service) {
		s := cmp.Or(all.byService[svc.Name()], new(status))
		all.byService[svc.Name()] = s
		if fresh := leader.Status(svc); s.value == nil || !sameButForTime(s.value, fresh) {
			s.value, s.unsent = fresh, true
			changed = append(changed, fresh)
		}
		if s.changedIndex != svc.ChangedIndex {
			s.relayAt = time.Time{}
		}
		s.mark, s.changedIndex, s.at = leader.Mark(svc), svc.ChangedIndex, time.Now()
		s.stale = false
	}

	var stale []*state.Service
	var present uint64 // Only hosts that exist are counted, so that a relay cannot slow statuses down by making some up.
	for _, region := range current.Regions() {
		present += region.Hosts.AndCardinality(leader.Present())
	}
	gap := max(minStatusGap, statusGapPerHost*time.Duration(present))
	for _, svc := range current.Services() {
		s, mayShow := all.byService[svc.Name()], leader.MayShow(svc)
		if s != nil && mayShow {
			s.withheldAt = time.Time{}
		}
		switch {
		case !mayShow:
			if s != nil && s.withhold() {
				changed = append(changed, s.value)
			}
		case s == nil || s.changedIndex != svc.ChangedIndex || s.value.WithheldMs > 0:
			compute(svc)
		case time.Since(s.at) < gap || time.Now().Before(s.nextLook):
		case s.stale || s.mark != leader.Mark(svc):
			s.stale, stale = true, append(stale, svc)
		default:
			s.nextLook = time.Now().Add(gap / looksPerGap)
		}
	}
	slices.SortFunc(stale, func(x, y *state.Service) int {
		return all.byService[x.Name()].at.Compare(all.byService[y.Name()].at)
	})
	for began := time.Now(); len(stale) > 0 && time.Since(began) < recountFor; stale = stale[1:] {
		compute(stale[0])
	}
	return changed
}

// sameButForTime compares two statuses, ignoring when they were made. When one host comes or goes, most do not change.
func sameButForTime(old, fresh *api.ServiceStatus) bool {
	at := fresh.At
	defer func() { fresh.At = at }()
	fresh.At = old.At
	return proto.Equal(old, fresh)
}

// complete reports whether every service has been shown in this term.
func (all *statuses) complete(current *state.State) bool {
	return len(all.byService) == len(current.Services())
}
