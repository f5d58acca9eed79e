package track

import (
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A service with rollout.max_unavailable has its hosts take turns to switch. The hosts that are waiting have an assignment
// of their own, ahead of the wave's, and the leader takes them out of it a few at a time.

// turnAssignments keeps the waiting hosts as they are. In a rollback they are assigned the stable release like any other
// host, so the bad one gets no permit. They are only allowed to leave it running.
func (tr *Track) turnAssignments(stage int) []*api.Assignment {
	t := tr.Turns
	if t.GetWaiting() == nil {
		return nil
	}
	a := tr.stageAssignment(stage, t.Waiting)
	if stage < tr.LastStage() {
		a.Hosts = fleet.EncodeHosts(roaring.And(fleet.Hosts(t.Waiting), fleet.Hosts(tr.Stages[stage].Hosts)))
	}
	if a.Release != nil {
		a.Leaving, a.LeaveWithinMs = t.Leaving, tr.lastTurnMs()-t.BeganFleetMs
	}
	return []*api.Assignment{a}
}

// beginTurns makes every host wait, when a rollout opens its first wave. Hosts that run nothing yet have nothing to lose.
func (tr Editor) beginTurns(r *api.Rollout) {
	tr.Turns = nil
	stage := int(r.StageIndex)
	if stable := tr.StableIn(stage); fleet.BoundsSwitching(r.Policy) && stable != nil && stable.Id != r.Release.Id {
		tr.Turns = &api.Turns{Waiting: fleet.EncodeIfAny(roaring.AndNot(tr.HostsIn(stage), tr.Canaries()))}
	}
}

// makeNewcomersWait comes before each wave. Hosts that have joined the stage since the first have started its stable release, and need turns too.
func (tr Editor) makeNewcomersWait(r *api.Rollout) {
	if t := tr.Turns; t != nil && !TakingTurnsBack(t) && !fleet.IsRestart(r) {
		newcomers := roaring.AndNot(tr.HostsIn(int(r.StageIndex)), roaring.FastOr(fleet.Hosts(t.Admitted), fleet.Hosts(tr.WaveHosts), tr.Canaries()))
		t.Waiting = fleet.EncodeIfAny(roaring.Or(fleet.Hosts(t.Waiting), newcomers))
	}
}

// makeWayForTurnsBack ends a rollout whose hosts are taking turns, since a track has only one set of turns, and a rollback goes first.
func (tr Editor) makeWayForTurnsBack(decided *api.Stamp) {
	if tr.Running() != nil && tr.Turns != nil && !TakingTurnsBack(tr.Turns) {
		tr.EndRolledBack(decided, api.Cause_CAUSE_OVERTAKEN, "it has made way for a rollback, whose hosts need the turns")
	}
}

// beginTurnsBack makes the hosts of a recall wait, until its last call at the latest. A recall that is never due is no rollback,
// and so is never hurried past the bounds: its hosts wait for as long as that takes.
func (tr Editor) beginTurnsBack(recall *api.Recall) {
	if recall.DueFleetMs == 0 {
		leaving := slices.DeleteFunc(fleet.Releases(tr.Goal), func(r *api.Release) bool { return r.Id != recall.Release })
		tr.Defer(fleet.Hosts(recall.Hosts), leaving...)
		return
	}
	tr.DeferredReleases = slices.DeleteFunc(tr.DeferredReleases, func(r *api.Release) bool { return r.Id == recall.Release })
	earlier, stable := tr.Turns, tr.Stable()
	tr.Turns = nil
	if !fleet.BoundsSwitching(tr.Bounds()) || stable == nil {
		return
	}
	waiting := roaring.AndNot(fleet.Hosts(recall.Hosts), tr.Canaries())
	turns := &api.Turns{Leaving: []string{recall.Release}, BeganFleetMs: tr.registry.Now().FleetMs, EndsFleetMs: recall.LastCallFleetMs}
	if TakingTurnsBack(earlier) {
		// Some hosts have yet to leave the release of the rollback before, whose deadline stands.
		turns.Leaving = slices.Concat(turns.Leaving, earlier.Leaving)
		turns.EndsFleetMs = min(turns.EndsFleetMs, earlier.EndsFleetMs)
		waiting.Or(fleet.Hosts(earlier.Waiting))
	} else {
		waiting.AndNot(fleet.Hosts(earlier.GetWaiting())) // These never had their turn to run the release.
	}
	if waiting.IsEmpty() {
		return
	}
	turns.Waiting, tr.Turns = fleet.EncodeHosts(waiting), turns
	if turns.EndsFleetMs <= turns.BeganFleetMs {
		tr.Turns = tr.turnsOfLaterRollbacks()
	}
}

// turnsOfLaterRollbacks returns the turns that go on when the earliest of several rollbacks has had its last call, or nil. That call must
// not stop a shard's last replica which runs another release.
func (tr *Track) turnsOfLaterRollbacks() *api.Turns {
	t, now := tr.Turns, tr.registry.Now().FleetMs
	if !fleet.KeepsReplicas(tr.Bounds()) || now < t.EndsFleetMs {
		return nil
	}
	later := &api.Turns{Waiting: t.Waiting, Admitted: t.Admitted, BeganFleetMs: t.BeganFleetMs, EndsFleetMs: math.MaxInt64}
	for _, recall := range tr.Recalls {
		if slices.Contains(t.Leaving, recall.Release) && now < recall.LastCallFleetMs {
			later.Leaving, later.EndsFleetMs = append(later.Leaving, recall.Release), min(later.EndsFleetMs, recall.LastCallFleetMs)
		}
	}
	if !TakingTurnsBack(later) {
		return nil
	}
	return later
}

// lastTurnMs is the fleet time at which the turns of all those rollbacks will be over.
func (tr *Track) lastTurnMs() int64 {
	last := tr.Turns.EndsFleetMs
	for _, recall := range tr.Recalls {
		if fleet.KeepsReplicas(tr.Bounds()) && slices.Contains(tr.Turns.Leaving, recall.Release) {
			last = max(last, recall.LastCallFleetMs)
		}
	}
	return last
}

// TakingTurnsBack reports whether the turns are those of a rollback.
func TakingTurnsBack(t *api.Turns) bool { return len(t.GetLeaving()) > 0 }

// letSwitch gives hosts their turn, and defers some of them. With no hosts, it ends the turns.
func (tr Editor) letSwitch(encoded, deferToo []byte) error {
	sets, err := fleet.DecodeHostSets(encoded, deferToo)
	t := tr.Turns
	switch {
	case err != nil:
		return rejection.Invalidf("%v", err)
	case t == nil:
		return rejection.Conflictf("the hosts of %s are not taking turns", tr.Name())
	case !TakingTurnsBack(t):
		if _, err := tr.mayAdvance(tr.Running().GetId()); err != nil {
			return err
		}
	}
	hosts, deferred := sets[0], sets[1]
	if hosts.IsEmpty() {
		tr.Turns = tr.turnsOfLaterRollbacks()
		return nil
	}
	t.Waiting = fleet.EncodeIfAny(roaring.AndNot(fleet.Hosts(t.Waiting), hosts))
	t.Admitted = fleet.EncodeIfAny(roaring.Or(fleet.Hosts(t.Admitted), hosts))
	tr.Main().DeferredHosts = fleet.EncodeIfAny(roaring.Or(roaring.AndNot(tr.Deferred(), hosts), deferred))
	return nil
}
