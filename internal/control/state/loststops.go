package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// A freeze, a pause and an abort leave no trace in what hosts run. This file takes them through a restore, in the goal.

// stops returns those that still hold, or nil.
func (svc *Service) stops() *api.Stops {
	stops := &api.Stops{Frozen: svc.FrozenBecause != "" && svc.FrozenBecause != frozenByLoss, Paused: svc.Running().GetPausedBy() != ""}
	stops.Floor = svc.FloorSettlesMs == untilThawed || svc.FloorSeq > svc.ShippedSeq
	for i, gate := range svc.Stages {
		for _, w := range gate.Waiting {
			if svc.abortedIn(i, w.Release) != nil {
				stops.Aborted = append(stops.Aborted, w.Release.Sequence)
			}
		}
	}
	if proto.Size(stops) == 0 {
		return nil
	}
	return stops
}

// recordLostAborts has the gates treat a release that the last goal shows to have been aborted as they did before the loss.
func (s *State) recordLostAborts(svc *Service, last *api.Goal) {
	for i, gate := range svc.Stages {
		for _, w := range gate.Waiting {
			if !slices.Contains(last.GetStops().GetAborted(), w.Release.Sequence) || svc.abortedIn(i, w.Release) != nil {
				continue
			}
			r := s.lostRollout(svc, i, w.Release, svc.StableIn(i))
			r.FromSeq, r.ToSeq, r.Ending = 0, 0, s.lostSuccess()
			r.Ending.Outcome, r.Ending.Cause = api.Outcome_OUTCOME_ROLLED_BACK, api.Cause_CAUSE_ABORTED
			svc.Rollouts = append(svc.Rollouts, r)
		}
	}
}

// lostFreeze says why the last goal shows that the service must stay frozen, or is empty.
func lostFreeze(last *api.Goal) string {
	switch stops := last.GetStops(); {
	case stops.GetFrozen():
		return "it was frozen when the controllers lost their record, for a reason that is no longer known"
	case stops.GetPaused():
		return "a rollout that the controllers have lost was paused, and may set out again"
	}
	return ""
}
