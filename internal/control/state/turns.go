package state

import (
	"cmp"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A service with rollout.max_unavailable has its hosts take turns to switch. The hosts that are waiting have an assignment
// of their own, ahead of the wave's, and the leader takes them out of it a few at a time.

// turnAssignments keeps the waiting hosts as they are. In a rollback they are assigned the stable release like any other
// host, so the bad one gets no permit. They are only allowed to leave it running.
func (svc *Service) turnAssignments(stage int) []*api.Assignment {
	t := svc.Turns
	if t.GetWaiting() == nil {
		return nil
	}
	a := svc.stageAssignment(stage, t.Waiting)
	if stage < svc.lastStage() {
		a.Hosts = fleet.EncodeHosts(roaring.And(Hosts(t.Waiting), Hosts(svc.Stages[stage].Hosts)))
	}
	if a.Release != nil {
		a.Leaving, a.LeaveWithinMs = t.Leaving, svc.lastTurnMs()-t.BeganFleetMs
	}
	return []*api.Assignment{a}
}

// beginTurns makes every host wait, when a rollout opens its first wave. Hosts that run nothing yet have nothing to lose.
func (s *State) beginTurns(svc *Service, r *api.Rollout) {
	svc.Turns = nil
	stage := int(r.StageIndex)
	if stable := svc.StableIn(stage); fleet.BoundsSwitching(r.Policy) && stable != nil && stable.Id != r.Release.Id {
		svc.Turns = &api.Turns{Waiting: encodeIfAny(roaring.AndNot(s.HostsIn(svc, stage), s.Canaries(svc)))}
	}
}

// beginTurnsBack makes the hosts of a recall wait, until its last call at the latest.
func (s *State) beginTurnsBack(svc *Service, recall *api.Recall) {
	earlier, stable := svc.Turns, svc.Stable()
	svc.Turns = nil
	if mayHaveToWait := fleet.BoundsSwitching(svc.Spec.Policy) || len(svc.Followers) > 0; !mayHaveToWait || stable == nil {
		return
	}
	waiting := roaring.AndNot(Hosts(recall.Hosts), s.Canaries(svc))
	turns := &api.Turns{Leaving: []string{recall.Release}, BeganFleetMs: s.data.Now.FleetMs, EndsFleetMs: recall.LastCallFleetMs}
	if TakingTurnsBack(earlier) {
		// Some hosts have yet to leave the release of the rollback before, whose deadline stands.
		turns.Leaving = slices.Concat(turns.Leaving, earlier.Leaving)
		turns.EndsFleetMs = min(turns.EndsFleetMs, earlier.EndsFleetMs)
		waiting.Or(Hosts(earlier.Waiting))
	} else {
		waiting.AndNot(Hosts(earlier.GetWaiting())) // These never had their turn to run the release.
	}
	if waiting.IsEmpty() {
		return
	}
	turns.Waiting, svc.Turns = fleet.EncodeHosts(waiting), turns
	if turns.EndsFleetMs <= turns.BeganFleetMs {
		svc.Turns = s.turnsOfLaterRollbacks(svc)
	}
}

// turnsOfLaterRollbacks returns the turns that go on when the earliest of several rollbacks has had its last call, or nil. That call must
// not stop a shard's last replica which runs another release.
func (s *State) turnsOfLaterRollbacks(svc *Service) *api.Turns {
	t, now := svc.Turns, s.data.Now.FleetMs
	if !fleet.KeepsReplicas(svc.Spec.Policy) || now < t.EndsFleetMs {
		return nil
	}
	later := &api.Turns{Waiting: t.Waiting, Admitted: t.Admitted, BeganFleetMs: t.BeganFleetMs, EndsFleetMs: math.MaxInt64}
	for _, recall := range svc.Recalls {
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
func (svc *Service) lastTurnMs() int64 {
	last := svc.Turns.EndsFleetMs
	for _, recall := range svc.Recalls {
		if fleet.KeepsReplicas(svc.Spec.Policy) && slices.Contains(svc.Turns.Leaving, recall.Release) {
			last = max(last, recall.LastCallFleetMs)
		}
	}
	return last
}

// TakingTurnsBack reports whether the turns are those of a rollback.
func TakingTurnsBack(t *api.Turns) bool { return len(t.GetLeaving()) > 0 }

// letSwitch gives hosts their turn. With no hosts, it ends the turns.
func (s *State) letSwitch(svc *Service, encoded, deferToo []byte) error {
	hosts, err := fleet.DecodeHosts(encoded)
	deferred, malformed := fleet.DecodeHosts(deferToo)
	err = cmp.Or(err, malformed)
	t := svc.Turns
	switch {
	case err != nil:
		return reject(Invalid, "%v", err)
	case t == nil:
		return reject(Conflict, "the hosts of %s are not taking turns", svc.Name())
	case !TakingTurnsBack(t):
		if _, err := s.mayAdvance(svc, svc.Running().GetId()); err != nil {
			return err
		}
	}
	if hosts.IsEmpty() {
		svc.Turns = s.turnsOfLaterRollbacks(svc)
		return nil
	}
	if svc.LetsLaterGoFirst() { // The pace is set from here, or the wait would be made up for by all at once.
		t.BeganFleetMs = min(s.data.Now.FleetMs, t.EndsFleetMs-1)
	}
	t.Waiting = encodeIfAny(roaring.AndNot(Hosts(t.Waiting), hosts))
	t.Admitted = encodeIfAny(roaring.Or(Hosts(t.Admitted), hosts))
	svc.DeferredHosts = encodeIfAny(roaring.Or(roaring.AndNot(svc.Deferred(), hosts), deferred))
	return nil
}
