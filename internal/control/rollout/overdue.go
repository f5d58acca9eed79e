package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	followRecallsEvery = time.Second
	maxOverdueInStatus = 10
)

// returns is how far a service's hosts have followed its rollbacks. A new leader learns it again from their reports.
type returns struct {
	nextLook time.Duration
	// byRollout has an entry for each of the replicated state's recalls.
	byRollout map[string]*hostsAway
	// overdue is the hosts that are overdue from any recall, or nil. It is replaced only when it changes.
	overdue *roaring.Bitmap
}

type hostsAway struct {
	// all have not been seen healthy on their goal since the rollback, and overdue are those that have missed its deadline.
	all, overdue *roaring.Bitmap
}

// followRecalls strikes off the hosts that are back from a rollback, and finds those that have missed its deadline.
func (l *Leader) followRecalls(svc *state.Service, rs *returns) {
	// Until the leader has listened for a while, every host seems to be silent.
	if len(svc.Recalls)+len(rs.byRollout) == 0 || l.time() < rs.nextLook || l.reports.windowsPassed == 0 {
		return
	}
	rs.nextLook = l.time() + followRecallsEvery

	known, troubled, overdue := rs.byRollout, l.Troubled(svc), roaring.New()
	rs.byRollout = map[string]*hostsAway{}
	for _, recall := range svc.Recalls {
		away := known[recall.Rollout]
		if away == nil {
			away = &hostsAway{all: state.Hosts(recall.Hosts)}
		}
		l.followRecall(svc, recall, away, troubled)
		rs.byRollout[recall.Rollout] = away
		overdue.Or(away.overdue)
	}
	if overdue.IsEmpty() {
		rs.overdue = nil
	} else if rs.overdue == nil || !overdue.Equals(rs.overdue) {
		rs.overdue = overdue
	}
}

func (l *Leader) followRecall(svc *state.Service, recall *api.Recall, away *hostsAway, troubled *roaring.Bitmap) {
	away.overdue = roaring.New()
	if away.all.IsEmpty() {
		return
	}
	// A release that only ran out of time, or whose bar was lifted, can be the goal again.
	stuck := roaring.New()
	if recall.Release != svc.Stable().GetId() && recall.Release != svc.GoalView().Candidate.GetId() {
		stuck = roaring.And(l.state.Members(svc), l.reports.hosts(svc.Name(), api.Fact_KIND_SERVES, recall.Release))
	}
	away.all.And(roaring.Or(troubled, stuck))
	if l.time() < fleet.Millis(recall.DueFleetMs) {
		return
	}
	// A host that is down or silent is no longer this rollback's concern once it is excluded, or a later success has named
	// it as missing. One that still serves the release always is.
	away.overdue = roaring.And(away.all, stuck)
	if !recall.Superseded {
		away.overdue.Or(roaring.And(away.all, l.state.Counted(svc)))
	}
}

// overdueHosts counts and names the hosts that have missed a rollback deadline, or returns nil if none has.
func (l *Leader) overdueHosts(svc *state.Service) *api.OverdueHosts {
	overdue := l.lane(svc.Name()).returns.overdue
	if overdue == nil {
		return nil
	}
	names := func(hosts *roaring.Bitmap) (some []string) {
		for it := hosts.Iterator(); it.HasNext() && len(some) < maxOverdueInStatus; {
			some = append(some, l.state.Host(it.Next()).Name)
		}
		return some
	}
	present, silent := roaring.And(overdue, l.reports.present()), roaring.AndNot(overdue, l.reports.present())
	return &api.OverdueHosts{
		Present: uint32(count(present)), PresentNames: names(present), Silent: uint32(count(silent)), SilentNames: names(silent),
	}
}

// overdueFrom returns the oldest rollout whose rollback deadline a host has missed, or nothing.
func (l *Leader) overdueFrom(svc *state.Service, host uint32) string {
	for _, recall := range svc.Recalls {
		if away := l.lane(svc.Name()).returns.byRollout[recall.Rollout]; away != nil && away.overdue.Contains(host) {
			return recall.Rollout
		}
	}
	return ""
}
