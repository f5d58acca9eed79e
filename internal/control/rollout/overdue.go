package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const checkRecallsEvery = time.Second

// A Rollbacks follows one service's hosts back from its rollbacks, and finds those that miss the rollback deadline.
// The replicated state lists the rollbacks, as recalls, each with the hosts that have yet to come back.
type Rollbacks struct {
	*Term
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

// Update looks, at most once a second, at which hosts have come back and which are overdue.
func (t *Rollbacks) Update(svc *state.Service) {
	if len(svc.Recalls)+len(t.byRecall) == 0 || t.Now() < t.nextCheck || !t.Reports.KnowsAbsence() {
		return
	}
	t.nextCheck = t.Now() + checkRecallsEvery

	offGoal, overdue := t.HostsOffGoal(svc), roaring.New()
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

func (t *Rollbacks) updateRecall(svc *state.Service, recall *api.Recall, hosts *unreturnedHosts, offGoal *roaring.Bitmap) {
	hosts.overdue = roaring.New()
	if hosts.all.IsEmpty() {
		return
	}
	stillServing := roaring.And(svc.Members(), t.Reports.Hosts(svc.Name(), api.Fact_KIND_SERVES, recall.Release))
	stillServing.AndNot(t.mayServeAgain(svc, recall))
	before := fleet.Count(hosts.all)
	hosts.all.And(roaring.Or(offGoal, stillServing))
	hosts.unrecorded = hosts.unrecorded || fleet.Count(hosts.all) < before
	if t.Now() < fleet.Millis(recall.DueFleetMs) {
		if hosts.all.Intersects(stillServing) {
			t.returningAt = t.Now()
		}
		return
	}
	// A host that still serves the release is always overdue. One that is down or silent stops being so when it is
	// excluded, or when a later success has named it as missing.
	hosts.overdue = roaring.And(hosts.all, stillServing)
	if !recall.Superseded {
		hosts.overdue.Or(roaring.And(hosts.all, svc.CountedOrPinned()))
	}
}

// RecordReturns returns the command that takes the hosts that are back out of a recall, or nil if none lists any.
func (t *Rollbacks) RecordReturns(svc *state.Service) *api.Command {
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

// AwaitsHosts reports whether some host has yet to come back from a rollback.
func (t *Rollbacks) AwaitsHosts() bool {
	for _, hosts := range t.byRecall {
		if hosts.all.Intersects(t.Reports.Present()) {
			return true
		}
	}
	return false
}

// holdsWaves returns the wait for reporting hosts that are not back at a rollback's last call, or none. They need permits for the stable
// release, and there are none of those for some seconds before a wave opens.
func (t *Rollbacks) holdsWaves(svc *state.Service) Wait {
	for _, recall := range svc.Recalls {
		hosts, due := t.byRecall[keyOf(recall)], fleet.Millis(recall.DueFleetMs)
		if hosts != nil && t.Now() >= fleet.Millis(recall.LastCallFleetMs) && t.Now() < due && hosts.all.Intersects(t.Reports.Present()) {
			return Waitf("hosts to come back from rollout %s, before its rollback deadline", recall.Rollout).Until(due)
		}
	}
	return Wait{}
}

// OverdueHosts counts and names the hosts that have missed a rollback deadline, or returns nil if none has.
func (t *Rollbacks) OverdueHosts() *api.OverdueHosts {
	if t.overdue == nil {
		return nil
	}
	present, silent := roaring.And(t.overdue, t.Reports.Present()), roaring.AndNot(t.overdue, t.Reports.Present())
	return &api.OverdueHosts{
		Present: uint32(fleet.Count(present)), PresentNames: t.SomeNames(present),
		Silent: uint32(fleet.Count(silent)), SilentNames: t.SomeNames(silent),
	}
}

// mayServeAgain returns the hosts of the stages and pins whose goal is a recalled release again, because it only ran out of time or its bar was lifted.
func (t *Term) mayServeAgain(svc *state.Service, recall *api.Recall) *roaring.Bitmap {
	hosts, running := roaring.New(), svc.Running()
	for stage := range svc.Stages {
		rollingOut := running.GetRelease().GetId() == recall.Release && int(running.GetStageIndex()) == stage
		if rollingOut || svc.StableIn(stage).GetId() == recall.Release {
			hosts.Or(svc.HostsIn(stage))
		}
	}
	for _, pin := range svc.Pins {
		if pin.Release.GetId() == recall.Release {
			hosts.Or(svc.HostsOfPin(pin))
		}
	}
	return hosts
}

// owingReturn returns the members that must leave a recalled release, and have not been seen to.
func (t *Term) owingReturn(svc *state.Service, recall *api.Recall) *roaring.Bitmap {
	var hosts *roaring.Bitmap
	if followed := t.Tracker(svc.Name()).Rollbacks.byRecall[keyOf(recall)]; followed != nil {
		hosts = followed.all.Clone()
	} else {
		hosts = fleet.Hosts(recall.Hosts)
	}
	if hosts.And(svc.Members()); !hosts.IsEmpty() {
		hosts.AndNot(t.mayServeAgain(svc, recall))
	}
	return hosts
}

// Unreturned returns the silent hosts that were told to run one of the chosen releases, and have not been seen since its rollback.
func (t *Term) Unreturned(svc *state.Service, chosen func(*api.Release) bool) *roaring.Bitmap {
	all := roaring.New()
	for _, recall := range svc.Recalls {
		silent := roaring.AndNot(t.owingReturn(svc, recall), t.Reports.Present())
		if !silent.IsEmpty() && chosen(svc.Rollout(recall.Rollout).GetRelease()) {
			all.Or(silent)
		}
	}
	return all
}

// MayServeUnheard returns the hosts that were told to run a release which has just been rolled back, and say nothing of the service. A
// program goes on serving without its agent. Those that have been silent since before that release's rollout cannot have it.
func (t *Term) MayServeUnheard(svc *state.Service) *roaring.Bitmap {
	all := roaring.New()
	for _, recall := range svc.Recalls {
		if t.Now() < fleet.Millis(recall.DueFleetMs) {
			unheard := roaring.AndNot(t.owingReturn(svc, recall), t.Reports.ReportingOn(svc.Name()))
			accepted := fleet.Millis(svc.Rollout(recall.Rollout).GetAccepted().GetFleetMs())
			all.Or(roaring.AndNot(unheard, t.presence.silent.joinedBy(unheard, accepted)))
		}
	}
	return all
}

// Returning returns the hosts that say that they still serve one of the chosen releases, although it has been rolled back.
func (t *Term) Returning(svc *state.Service, chosen func(*api.Release) bool) *roaring.Bitmap {
	all := roaring.New()
	for _, recall := range svc.Recalls {
		serving := t.Reports.Hosts(svc.Name(), api.Fact_KIND_SERVES, recall.Release)
		if !serving.IsEmpty() && chosen(svc.Rollout(recall.Rollout).GetRelease()) {
			all.Or(roaring.And(serving, t.owingReturn(svc, recall)))
		}
	}
	return all
}

// OverdueFrom returns the oldest rollout whose rollback deadline a host has missed, or is empty.
func (t *Rollbacks) OverdueFrom(svc *state.Service, host uint32) string {
	for _, recall := range svc.Recalls {
		if hosts := t.byRecall[keyOf(recall)]; hosts != nil && hosts.overdue.Contains(host) {
			return recall.Rollout
		}
	}
	return ""
}

// OverdueSet returns the hosts that are overdue from any rollback, or nil. It is another pointer whenever they are others.
func (t *Rollbacks) OverdueSet() *roaring.Bitmap { return t.overdue }
