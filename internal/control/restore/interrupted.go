package restore

import (
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Keep resumes no rollout, because a goal does not say which hosts a rollout counted, what it was compared with, or who started it.
// This file ends the rollout that a loss has interrupted, bars nothing, and has its hosts take turns to go back.

// interrupt ends the running rollout. One that is past its deadline gets the ending that a lost leader may have shown.
func (k Keeper) interrupt(keep *api.Command) {
	if r := k.Running(); k.registry.FleetTime() >= track.GiveUpAt(r) {
		k.GiveUp(r)
		return
	}
	k.EndRolledBack(keep.Decided, api.Cause_CAUSE_OVERTAKEN, track.WhyInterrupted)
}

// waveIn returns the assignment of the rollout that is running in a goal, and its stage. It returns nil if there is none.
func waveIn(stages []*stageInGoal) (wave *api.Assignment, stage int) {
	for i, stage := range stages {
		if stage.wave != nil {
			return stage.wave, i
		}
	}
	return nil, 0
}

// recordInterrupted gives the rollout that is running in the last goal a record and an ending, if it has none.
func (k Keeper) recordInterrupted(keep *api.Command, stages []*stageInGoal) {
	wave, stage := waveIn(stages)
	if wave == nil {
		return
	}
	k.adoptBuild(wave.Release)
	if k.Rollout(wave.Release.Rollout) != nil {
		return
	}
	r := k.lostRollout(stage, wave.Release, k.StableIn(stage))
	r.SettingsOnly = stage == 0 && wave.Release.Build == r.Previous.GetBuild()
	r.HostCount = uint32(k.CountedIn(stage).GetCardinality())
	r.Waves = []*api.Wave{{Size: uint32(track.WaveSize(r, 0)), Opened: k.registry.Now()}} // Some hosts have had it.
	if stage > 0 {
		r.FromSeq, r.ToSeq = 0, 0
	}
	k.AddRollout(r)
	k.interrupt(keep)
	k.Turns, k.Recalls = nil, nil // recallLost knows better which hosts may have it.
}

// interruptedRollout returns the id of a rollout that keep has ended as rolled back, or is empty. That may be the one which was running in
// the last goal, or in the record.
func (k Keeper) interruptedRollout(onRecord string, last *api.Goal) string {
	if last != nil {
		if wave, _ := waveIn(stagesIn(last)); wave != nil {
			return wave.Release.Rollout
		}
	}
	if k.Rollout(onRecord).GetEnding().GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK {
		return onRecord
	}
	return ""
}

// recallLost treats the hosts that are to leave a release of the last goal as a rollback does, so that they take their turns. Every member
// waits for one, whatever the goal says. So a host that is in the middle of a switch counts against the bound until it is healthy.
func (k Keeper) recallLost(last *api.Goal, decided *api.Stamp) {
	if last == nil {
		return
	}
	settled := k.StableReleases()
	isSettled := func(r *api.Release) bool {
		return slices.ContainsFunc(settled, func(other *api.Release) bool { return other.GetId() == r.Id })
	}
	// A later stage's rollout brings what an earlier stage has, and only its own hosts are to leave that.
	wave, stage := waveIn(stagesIn(last))
	if stage = min(stage, k.LastStage()); wave != nil && isSettled(wave.Release) && k.StableIn(stage).GetId() != wave.Release.Id {
		k.RecallRelease(wave.Release, fleet.EncodeHosts(k.HostsIn(stage)), decided)
	}
	for _, a := range append(slices.Clone(last.Assignments), &api.Assignment{Release: last.Stable}) {
		stillPinned := k.Pinned().Intersects(fleet.Hosts(a.Hosts)) && strings.HasPrefix(a.Group, fleet.PinGroupPrefix) && !fleet.HasCandidate(last, a)
		if a.Release != nil && !fleet.IsCanaryGroup(a.Group) && !stillPinned && !isSettled(a.Release) {
			k.RecallRelease(a.Release, fleet.EncodeHosts(k.Members()), decided)
			settled = append(settled, a.Release)
		}
	}
}

// adoptTurnsBack lets the turns go on that the last goal gives to the hosts of a rollback. Their time begins anew here, but each host still
// stops waiting when it first meant to. The goal does not say who has had a turn, so all hosts of those stages wait for one again. One that
// is still switching then counts against the bound, and a dead one does not hold up the rollback.
func (k Keeper) adoptTurnsBack(last *api.Goal) {
	turns, waiting := &api.Turns{BeganFleetMs: k.registry.Now().FleetMs}, roaring.New()
	for _, a := range last.Assignments {
		if len(a.Leaving) > 0 {
			turns.Leaving, turns.EndsFleetMs = a.Leaving, turns.BeganFleetMs+a.LeaveWithinMs
			waiting.Or(fleet.Hosts(a.Hosts))
		}
	}
	for stage := range k.Stages {
		if hosts := k.HostsPlacedIn(stage); hosts.Intersects(waiting) {
			waiting.Or(roaring.AndNot(hosts, k.Canaries()))
		}
	}
	if waiting.And(k.Members()); !waiting.IsEmpty() && fleet.BoundsSwitching(k.Bounds()) {
		turns.Waiting = fleet.EncodeHosts(waiting)
		k.Turns = turns
	}
}

// SwitchingBounds returns the part of the policy that goals carry through a restore, or nil.
func (k Keeper) SwitchingBounds() *api.Policy {
	policy := k.Spec.GetPolicy()
	if policy == nil || !fleet.BoundsSwitching(policy) {
		return nil
	}
	return fleet.SwitchingBounds(policy)
}

// adoptSwitchingBounds takes max_unavailable from the last goal if the record has none, so that keep does not move all hosts at once.
func (k Keeper) adoptSwitchingBounds(last *api.Goal) {
	bounds := last.GetRunningPolicy()
	if bounds == nil || !fleet.BoundsSwitching(bounds) || fleet.BoundsSwitching(k.Spec.Policy) {
		return
	}
	k.Spec = fleet.ShallowCopy(k.Spec)
	k.Spec.Policy = fleet.ShallowCopy(k.Spec.Policy)
	fleet.CopyBounds(k.Spec.Policy, bounds)
}
