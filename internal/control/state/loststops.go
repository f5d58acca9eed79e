package state

import (
	"cmp"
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
			place := len(svc.Rollouts)
			if svc.Running() != nil { // That one is always the last.
				place--
			}
			svc.Rollouts = slices.Insert(slices.Clone(svc.Rollouts), place, r)
		}
	}
}

// recoverPause pauses the running rollout if the last goal says so. A goal of version 0.3.0 never does, so after a backup any rollout
// that has reached only some of its hosts is paused too.
func (svc *Service) recoverPause(keep *api.Command, last *api.Goal) {
	r := svc.Running()
	partly := len(r.GetWaves()) > 0 && (!InLastWave(r) || svc.Turns.GetWaiting() != nil)
	switch {
	case r != nil && last.GetStops().GetPaused():
		r.PausedBy = cmp.Or(r.PausedBy, keep.By+": it was paused by an order that has been lost")
	case partly && svc.Loss.FromBackup && !keep.GetKeep().Recorded:
		r.PausedBy = cmp.Or(r.PausedBy, keep.By+": the restore may have lost a pause")
	}
}

// lostFreeze says why the last goal shows that the service must stay frozen, or is empty.
func (svc *Service) lostFreeze(last *api.Goal) string {
	switch stops := last.GetStops(); {
	case stops.GetFrozen():
		return "it was frozen when the controllers lost their record, for a reason that is no longer known"
	case stops.GetPaused() && svc.Running() == nil:
		return "a rollout that the controllers have lost was paused, and may set out again"
	}
	return ""
}
