package restore

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// A freeze, a pause, an abort and rejected settings leave no trace in what hosts run. This file takes them through a restore, in the goal.

// Stops returns those that still hold, or nil.
func (k Keeper) Stops() *api.Stops {
	stops := &api.Stops{Frozen: k.FrozenBecause != "" && k.FrozenBecause != frozenByLoss, Paused: k.Running().GetPausedBy() != ""}
	stops.Floor, stops.Rejected = k.FloorAwaitsThaw() || k.FloorSeq > k.ShippedSeq, k.RejectedFile()
	for i, gate := range k.Stages {
		for _, w := range gate.Waiting {
			if k.AbortedIn(i, w.Release) != nil {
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
func (k Keeper) recordLostAborts(last *api.Goal) {
	for i, gate := range k.Stages {
		for _, w := range gate.Waiting {
			if !slices.Contains(last.GetStops().GetAborted(), w.Release.Sequence) || k.AbortedIn(i, w.Release) != nil {
				continue
			}
			k.AddLostAbort(k.lostRollout(i, w.Release, k.StableIn(i)))
		}
	}
}

// lostFreeze says why the last goal shows that the service must stay frozen, or is empty.
// The goal may be no newer than the record: a second freeze changes none, and may outlast the one on record.
func (k Keeper) lostFreeze(last *api.Goal) string {
	switch stops := last.GetStops(); {
	case stops.GetFrozen(), last == nil && len(k.FleetFreezes()) > 0:
		return "it was frozen when the controllers lost their record, for a reason that is no longer known"
	case stops.GetPaused() && k.Running() == nil:
		return "a rollout that the controllers have lost was paused, and may set out again"
	}
	return ""
}
