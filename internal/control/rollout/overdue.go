package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const checkRecallsEvery = time.Second

// A rollbackTracker follows one service's hosts back from its rollbacks, and finds those that miss the rollback deadline.
// The replicated state lists the rollbacks, as recalls, each with the hosts that have yet to come back.
type rollbackTracker struct {
	*term
	nextCheck time.Duration
	// byRecall has an entry for each of the service's recalls.
	byRecall map[string]*unreturnedHosts
	// overdue is the hosts that are overdue from any rollback, or nil. It is replaced only when its contents change, so a
	// StatusMark can compare the pointer.
	overdue *roaring.Bitmap
	// returningAt is when a host was last seen to serve a recalled release, before that rollback's deadline.
	returningAt time.Duration
}

// keyOf tells recalls apart. A rollout has several if its release was given other secrets.
func keyOf(recall *api.Recall) string { return recall.Rollout + recall.Release }

// unreturnedHosts are the hosts that have not been seen healthy on their goal since one rollback.
type unreturnedHosts struct {
	all     *roaring.Bitmap
	overdue *roaring.Bitmap // those that have missed the deadline
	// unrecorded means that the recall may still list hosts that are back.
	unrecorded bool
}

func (t *rollbackTracker) update(svc *state.Service) {
	if len(svc.Recalls)+len(t.byRecall) == 0 || t.now() < t.nextCheck || !t.reports.knowsAbsence() {
		return
	}
	t.nextCheck = t.now() + checkRecallsEvery

	offGoal, overdue := t.hostsOffGoal(svc), roaring.New()
	previous := t.byRecall
	t.byRecall = map[string]*unreturnedHosts{}
	for _, recall := range svc.Recalls {
		hosts := previous[keyOf(recall)]
		if hosts == nil {
			hosts = &unreturnedHosts{all: fleet.Hosts(recall.Hosts)}
		}
		t.updateRecall(svc, recall, hosts, offGoal)
		t.byRecall[keyOf(recall)] = hosts
		overdue.Or(hosts.overdue)
	}
	if overdue.IsEmpty() {
		t.overdue = nil
	} else if t.overdue == nil || !overdue.Equals(t.overdue) {
		t.overdue = overdue
	}
}

func (t *rollbackTracker) updateRecall(svc *state.Service, recall *api.Recall, hosts *unreturnedHosts, offGoal *roaring.Bitmap) {
	hosts.overdue = roaring.New()
	if hosts.all.IsEmpty() {
		return
	}
	stillServing := roaring.And(svc.Members(), t.reports.hosts(svc.Name(), api.Fact_KIND_SERVES, recall.Release))
	stillServing.AndNot(t.mayServeAgain(svc, recall))
	before := count(hosts.all)
	hosts.all.And(roaring.Or(offGoal, stillServing))
	hosts.unrecorded = hosts.unrecorded || count(hosts.all) < before
	if t.now() < fleet.Millis(recall.DueFleetMs) {
		if hosts.all.Intersects(stillServing) {
			t.returningAt = t.now()
		}
		return
	}
	// A host that still serves the release is always overdue. One that is down or silent stops being so when it is
	// excluded, or when a later success has named it as missing.
	hosts.overdue = roaring.And(hosts.all, stillServing)
	if !recall.Superseded {
		hosts.overdue.Or(roaring.And(hosts.all, svc.Counted()))
	}
}

// recordReturns returns the command that takes the hosts that are back out of a recall, or nil if none lists any.
func (t *rollbackTracker) recordReturns(svc *state.Service) *api.Command {
	for _, recall := range svc.Recalls {
		hosts := t.byRecall[keyOf(recall)]
		if hosts == nil || !hosts.unrecorded {
			continue
		}
		if hosts.unrecorded = !roaring.AndNot(fleet.Hosts(recall.Hosts), hosts.all).IsEmpty(); hosts.unrecorded {
			left := &api.Recall{Rollout: recall.Rollout, Release: recall.Release, Hosts: fleet.EncodeHosts(hosts.all)}
			return &api.Command{Kind: &api.Command_NarrowRecall{NarrowRecall: left}}
		}
	}
	return nil
}

// awaitsHosts reports whether some host has yet to come back from a rollback.
func (t *rollbackTracker) awaitsHosts() bool {
	for _, hosts := range t.byRecall {
		if hosts.all.Intersects(t.reports.Present()) {
			return true
		}
	}
	return false
}

// holdsWaves returns the wait for reporting hosts that are not back at a rollback's last call, or none. They need permits for the stable
// release, and there are none of those for some seconds before a wave opens.
func (t *rollbackTracker) holdsWaves(svc *state.Service) wait {
	for _, recall := range svc.Recalls {
		hosts, due := t.byRecall[keyOf(recall)], fleet.Millis(recall.DueFleetMs)
		if hosts != nil && t.now() >= fleet.Millis(recall.LastCallFleetMs) && t.now() < due && hosts.all.Intersects(t.reports.Present()) {
			return waitf("hosts to come back from rollout %s, before its rollback deadline", recall.Rollout).until(due)
		}
	}
	return wait{}
}

// overdueHosts counts and names the hosts that have missed a rollback deadline, or returns nil if none has.
func (t *rollbackTracker) overdueHosts() *api.OverdueHosts {
	if t.overdue == nil {
		return nil
	}
	present, silent := roaring.And(t.overdue, t.reports.Present()), roaring.AndNot(t.overdue, t.reports.Present())
	return &api.OverdueHosts{
		Present: uint32(count(present)), PresentNames: t.someNames(present),
		Silent: uint32(count(silent)), SilentNames: t.someNames(silent),
	}
}

// mayServeAgain returns the hosts of the stages whose goal is a recalled release again, because it only ran out of time or its bar was lifted.
func (t *term) mayServeAgain(svc *state.Service, recall *api.Recall) *roaring.Bitmap {
	hosts, running := roaring.New(), svc.Running()
	for stage := range svc.Stages {
		rollingOut := running.GetRelease().GetId() == recall.Release && int(running.GetStageIndex()) == stage
		if rollingOut || svc.StableIn(stage).GetId() == recall.Release {
			hosts.Or(svc.HostsIn(stage))
		}
	}
	return hosts
}

// owingReturn returns the members that must leave a recalled release, and have not been seen to.
func (t *term) owingReturn(svc *state.Service, recall *api.Recall) *roaring.Bitmap {
	var hosts *roaring.Bitmap
	if followed := t.service(svc.Name()).rollbacks.byRecall[keyOf(recall)]; followed != nil {
		hosts = followed.all.Clone()
	} else {
		hosts = fleet.Hosts(recall.Hosts)
	}
	if hosts.And(svc.Members()); !hosts.IsEmpty() {
		hosts.AndNot(t.mayServeAgain(svc, recall))
	}
	return hosts
}

// unreturned returns the silent hosts that were told to run one of the chosen releases, and have not been seen since its rollback.
func (t *term) unreturned(svc *state.Service, chosen func(*api.Release) bool) *roaring.Bitmap {
	all := roaring.New()
	for _, recall := range svc.Recalls {
		silent := roaring.AndNot(t.owingReturn(svc, recall), t.reports.Present())
		if !silent.IsEmpty() && chosen(svc.Rollout(recall.Rollout).GetRelease()) {
			all.Or(silent)
		}
	}
	return all
}

// returning returns the hosts that say that they still serve one of the chosen releases, although it has been rolled back.
func (t *term) returning(svc *state.Service, chosen func(*api.Release) bool) *roaring.Bitmap {
	all := roaring.New()
	for _, recall := range svc.Recalls {
		serving := t.reports.hosts(svc.Name(), api.Fact_KIND_SERVES, recall.Release)
		if !serving.IsEmpty() && chosen(svc.Rollout(recall.Rollout).GetRelease()) {
			all.Or(roaring.And(serving, t.owingReturn(svc, recall)))
		}
	}
	return all
}

// overdueFrom returns the oldest rollout whose rollback deadline a host has missed, or is empty.
func (t *rollbackTracker) overdueFrom(svc *state.Service, host uint32) string {
	for _, recall := range svc.Recalls {
		if hosts := t.byRecall[keyOf(recall)]; hosts != nil && hosts.overdue.Contains(host) {
			return recall.Rollout
		}
	}
	return ""
}
