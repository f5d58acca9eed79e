package state

import (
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
		a.Leaving, a.LeaveWithinMs = t.Leaving, t.EndsFleetMs-t.BeganFleetMs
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
	if !fleet.BoundsSwitching(svc.Spec.Policy) || stable == nil {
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
	if !waiting.IsEmpty() && turns.EndsFleetMs > turns.BeganFleetMs {
		turns.Waiting = fleet.EncodeHosts(waiting)
		svc.Turns = turns
	}
}

// TakingTurnsBack reports whether the turns are those of a rollback.
func TakingTurnsBack(t *api.Turns) bool { return len(t.GetLeaving()) > 0 }

// letSwitch gives hosts their turn. With no hosts, it ends the turns.
func (s *State) letSwitch(svc *Service, encoded []byte) error {
	hosts, err := fleet.DecodeHosts(encoded)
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
		svc.Turns = nil
		return nil
	}
	t.Waiting = encodeIfAny(roaring.AndNot(Hosts(t.Waiting), hosts))
	t.Admitted = encodeIfAny(roaring.Or(Hosts(t.Admitted), hosts))
	return nil
}
