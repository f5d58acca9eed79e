package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Each turn changes the goal, which voids the permits that are in flight. So turns are handed out in batches, and less often
// in a large fleet.
const (
	turnGap        = 200 * time.Millisecond
	turnGapPerHost = 25 * time.Microsecond
	looksPerGap    = 4
	// silentTurn is how long a replica that falls silent in its turn keeps its place. By then a build that kills machines has had its verdict.
	silentTurn = deadlySilence + fleet.ReportLife
)

// replicas follows which of a service's hosts can be relied on to stay up, and which are in the middle of a turn. It works that out from
// the goal and the reports, so a new leader needs nothing from the last. It looks only now and then, and only at a service that has turns.
// See journal/shards.md.
type replicas struct {
	*Term
	standing
	// switching are the hosts that a turn has taken down, or is about to. unconfirmed are all those that may have a turn left to use.
	switching   stopwatch
	unconfirmed *roaring.Bitmap
	// admitted have yet to finish their turns in a wave or a rollback. resumed were deferred, and have yet to finish the turns that they then got.
	admitted, resumed *roaring.Bitmap
	// movedBy has, by label, the hosts that do not serve the shard which that label names.
	movedBy map[string]*roaring.Bitmap
	// drained is the last look's. yetToStop are those that have had their turn from this leader, and have not said that they run nothing.
	drained, yetToStop *roaring.Bitmap
	// rejoining have been ready for less than fleet.RejoinTime, so a balancer may have yet to send them clients.
	rejoining stopwatch
	witnesses witnesses
	// reliable are the steady hosts that have not failed to prove it. Only they count towards what a shard must keep.
	reliable *roaring.Bitmap
	// counting are the members that are replicas. Data may also be on hosts where no program reads it.
	counting *roaring.Bitmap

	// looks counts the looks. The last was at this goal and this version of the service. The goal is nil while there are no turns.
	looks    uint64
	goal     *api.Goal
	changed  uint64
	nextLook time.Duration
	// goalSeenAt is when that goal was first seen, and heard is the version of the reports at the last look.
	goalSeenAt time.Duration
	heard      uint64
	// quietUntil is when the hosts whose turns were last taken back can no longer use them, and have said whether they did.
	quietUntil time.Duration
}

// perLook keeps a decision until the next look. A command may have to be repeated at every step, while its permits run out.
type perLook[T any] struct {
	look  uint64
	value T
}

func (cached *perLook[T]) get(r *replicas, decide func() T) T {
	if cached.look != r.looks {
		cached.look, cached.value = r.looks, decide()
	}
	return cached.value
}

func (r *replicas) hasTurns(svc *state.Service) bool {
	onRecord := svc.Turns != nil || svc.TryoutsTakeTurns() || svc.DeferredHosts != nil || svc.DrainedHosts != nil
	onRecord = onRecord || svc.GrantedHosts != nil || svc.MovedHosts != nil
	return onRecord || fleet.BoundsSwitching(svc.TurnPolicy()) || !svc.ToDrain().IsEmpty()
}

func (r *replicas) gap() time.Duration {
	return turnGap + turnGapPerHost*time.Duration(fleet.Count(r.members))
}

// tooSoon reports whether hosts may still be acting on the last turns, or the leader is too new to know which hosts are down.
func (r *replicas) tooSoon(svc *state.Service) bool {
	return !r.HadTimeForReports() || r.Now() < r.quietUntil || r.Now() < r.leader.GoalPublishedAt(svc.Name())+r.gap() || r.Now() < r.goalSeenAt+r.gap()
}

// look must see each goal before the hosts do.
func (r *replicas) look(svc *state.Service) {
	if !r.hasTurns(svc) {
		r.goal = nil
		return
	}
	heard := r.Reports.VersionOf(svc.Name()) + r.Reports.VersionOfPresence()
	if r.goal == svc.Goal && r.changed == svc.ChangedIndex && r.Now() < r.nextLook {
		if heard != r.heard {
			r.WakeAt(svc.Name(), r.nextLook)
		}
		return
	}
	if r.heard = heard; r.goal != svc.Goal {
		r.goalSeenAt = r.Now()
	}
	now, present := r.standingUnder(svc, svc.Goal), r.Reports.Present()
	var switching *roaring.Bitmap
	switch {
	case r.goal == nil:
		switching, r.unconfirmed = roaring.Or(fleet.Hosts(svc.Turns.GetAdmitted()), svc.Granted()), now.members.Clone()
		r.admitted, r.resumed = roaring.New(), roaring.New()
		r.standing, r.rejoining = now, stopwatch{hosts: roaring.New()}
		r.witnesses, r.drained, r.yetToStop = newWitnesses(), svc.Drained(), roaring.New()
	case r.goal != svc.Goal:
		switching = roaring.Or(r.switching.hosts, r.standingUnder(svc, r.goal).steady)
		switching.Or(roaring.AndNot(svc.Granted(), fleet.Hosts(r.goal.GetAskedTurns().GetGranted())))
		switching.Or(roaring.And(roaring.AndNot(svc.Drained(), r.drained), r.healthy))
		r.unconfirmed.Or(roaring.Or(r.steady, switching))
		r.resumed.Or(fleet.Hosts(r.goal.GetDeferral().GetHosts()))
		r.resumed.AndNot(roaring.FastOr(svc.Deferred(), fleet.Hosts(svc.Turns.GetAdmitted()), fleet.Hosts(svc.Turns.GetWaiting())))
	default:
		switching = r.switching.hosts.Clone()
	}
	if r.goal == nil || !r.HadTimeForReports() { // An earlier leader may have given any host a turn.
		switching.Or(roaring.Or(roaring.And(svc.Drained(), present), roaring.And(roaring.Or(svc.Counted(), svc.TryoutHosts()), now.holding)))
	}
	now.steady.AndNot(r.noteRejoining(svc, now))
	r.witnesses.review(r.Now()-proofLife(fleet.Count(now.members)), now.steady)
	r.counting, r.reliable = now.members, roaring.AndNot(now.steady, r.witnesses.unproven)
	if fleet.IsDataService(svc.Spec.Run) {
		r.counting = roaring.And(now.members, r.State.ReplicasOf(svc))
		r.reliable.And(r.counting)
	}
	r.unconfirmed.AndNot(now.steady)
	over := roaring.Or(now.steady, now.ended)
	if r.goal != nil && r.HadTimeForReports() && fleet.KeepsReplicas(svc.TurnPolicy()) { // One that has failed before still gets the time for a start.
		over.AndNot(roaring.AndNot(now.failing, r.switching.joinedBy(now.failing, r.Now()-switchTime(svc.Spec.Run, 1))))
	}
	if granted := svc.Granted(); !granted.IsEmpty() { // So does one that has given up on the release which it is about to try again.
		if r.goal != nil {
			granted.AndNot(r.switching.joinedBy(roaring.AndNot(granted, now.healthy), r.Now()-switchTime(svc.Spec.Run, 1)))
		}
		over.AndNot(granted)
	}
	switching.And(roaring.AndNot(now.members, over))
	r.resumed.And(roaring.AndNot(now.members, over))
	r.switching.update(r.Now(), switching)
	r.switching.update(r.Now(), roaring.AndNot(switching, r.lapsedTurns(svc)))

	r.movedBy = svc.MovedByLabel()
	r.noteAdmitted(svc, now)
	r.noteDrained(svc.Drained(), now.stopped)
	r.standing, r.goal, r.changed = now, svc.Goal, svc.ChangedIndex
	r.looks, r.nextLook = r.looks+1, r.Now()+r.gap()/looksPerGap
}

// noteRejoining goes by release, since a quick switch may show in no report.
func (r *replicas) noteRejoining(svc *state.Service, now standing) *roaring.Bitmap {
	takes := fleet.RejoinTime(svc.Spec.Run)
	if takes == 0 {
		return roaring.New()
	}
	ready, stayed := roaring.New(), roaring.New()
	for release, hosts := range now.readyOn {
		ready.Or(hosts)
		if before := r.readyOn[release]; before != nil {
			stayed.Or(roaring.And(hosts, before))
		}
	}
	still := roaring.AndNot(roaring.And(r.rejoining.hosts, stayed), r.rejoining.joinedBy(stayed, r.Now()-takes))
	r.rejoining.update(r.Now(), still)
	r.rejoining.update(r.Now(), roaring.Or(still, roaring.AndNot(ready, stayed)))
	return r.rejoining.hosts
}

// switchTime is the longest that a host may take to stop its program, and to start one so many times.
func switchTime(run *api.Run, starts int64) time.Duration {
	return fleet.Millis(run.GetAdvertise().GetLeadMs() + run.GetDrainMs() + starts*run.GetHealth().GetStartTimeoutMs())
}

// lapsedTurns returns the switching hosts that have taken so long that they count as dead, and no longer hold up their shards.
func (r *replicas) lapsedTurns(svc *state.Service) *roaring.Bitmap {
	const starts = 5 // The build's tries, its fallback and a second look.
	longest := stallPatience + switchTime(svc.Spec.Run, starts)
	lapsed := r.presence.silent.joinedBy(r.switching.hosts, r.Now()-silentTurn)
	if r.Now() >= r.switching.started+longest {
		saving := r.Reports.Hosts(svc.Name(), api.Fact_KIND_AWAITS_EXIT, "")
		lapsed.Or(r.switching.joinedBy(roaring.AndNot(r.switching.hosts, saving), r.Now()-longest))
	}
	return lapsed
}
