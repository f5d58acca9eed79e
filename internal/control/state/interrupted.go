package state

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Keep resumes no rollout, because a goal does not say which hosts a rollout counted, what it was compared with, or who started it.
// This file ends the rollout that a loss has interrupted, bars nothing, and has its hosts take turns to go back.

const whyInterrupted = "a restore has interrupted it, which says nothing against its release"

// interrupt ends the running rollout. One that is past its deadline gets the ending that a lost leader may have shown.
func (s *State) interrupt(svc *Service, keep *api.Command) {
	if r := svc.Running(); s.now() >= GiveUpAt(r) {
		s.giveUp(svc, r)
		return
	}
	s.endRolledBack(svc, keep.Decided, api.Cause_CAUSE_OVERTAKEN, whyInterrupted)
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
func (s *State) recordInterrupted(svc *Service, keep *api.Command, stages []*stageInGoal) {
	wave, stage := waveIn(stages)
	if wave == nil {
		return
	}
	s.adoptBuild(svc, wave.Release)
	if svc.Rollout(wave.Release.Rollout) != nil {
		return
	}
	r := s.lostRollout(svc, stage, wave.Release, svc.StableIn(stage))
	r.SettingsOnly = stage == 0 && wave.Release.Build == r.Previous.GetBuild()
	r.HostCount = uint32(s.CountedIn(svc, stage).GetCardinality())
	r.Waves = []*api.Wave{{Size: uint32(WaveSize(r, 0)), Opened: s.data.Now}} // Some hosts have had it.
	if stage > 0 {
		r.FromSeq, r.ToSeq = 0, 0
	}
	svc.addRollout(r)
	s.interrupt(svc, keep)
	svc.Turns, svc.Recalls = nil, nil // recallLost knows better which hosts may have it.
}

// interruptedRollout returns the id of a rollout that keep has ended as rolled back, or is empty. That may be the one which was running in
// the last goal, or in the record.
func (svc *Service) interruptedRollout(onRecord string, last *api.Goal) string {
	if last != nil {
		if wave, _ := waveIn(stagesIn(last)); wave != nil {
			return wave.Release.Rollout
		}
	}
	if svc.Rollout(onRecord).GetEnding().GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK {
		return onRecord
	}
	return ""
}

// recallLost treats the hosts that are to leave a release of the last goal as a rollback does, so that they take their turns. Every member
// waits for one, whatever the goal says. So a host that is in the middle of a switch counts against the bound until it is healthy.
func (s *State) recallLost(svc *Service, last *api.Goal, decided *api.Stamp) {
	if last == nil {
		return
	}
	settled := svc.stableReleases()
	isSettled := func(r *api.Release) bool {
		return slices.ContainsFunc(settled, func(other *api.Release) bool { return other.GetId() == r.Id })
	}
	// A later stage's rollout brings what an earlier stage has, and only its own hosts are to leave that.
	wave, stage := waveIn(stagesIn(last))
	if stage = min(stage, svc.lastStage()); wave != nil && isSettled(wave.Release) && svc.StableIn(stage).GetId() != wave.Release.Id {
		s.recall(svc, wave.Release, fleet.EncodeHosts(s.HostsIn(svc, stage)), decided)
	}
	for _, a := range append(slices.Clone(last.Assignments), &api.Assignment{Release: last.Stable}) {
		if a.Release != nil && !fleet.IsCanaryGroup(a.Group) && !isSettled(a.Release) {
			s.recall(svc, a.Release, fleet.EncodeHosts(s.Members(svc)), decided)
			settled = append(settled, a.Release)
		}
	}
}

// adoptTurnsBack lets the turns go on that the last goal gives to the hosts of a rollback. Their time begins anew here, but each host still
// stops waiting when it first meant to. The goal does not say who has had a turn, so all hosts of those stages wait for one again. One that
// is still switching then counts against the bound, and a dead one does not hold up the rollback.
func (s *State) adoptTurnsBack(svc *Service, last *api.Goal) {
	turns, waiting := &api.Turns{BeganFleetMs: s.data.Now.FleetMs}, roaring.New()
	for _, a := range last.Assignments {
		if len(a.Leaving) > 0 {
			turns.Leaving, turns.EndsFleetMs = a.Leaving, turns.BeganFleetMs+a.LeaveWithinMs
			waiting.Or(Hosts(a.Hosts))
		}
	}
	for stage := range svc.Stages {
		if hosts := s.HostsIn(svc, stage); hosts.Intersects(waiting) {
			waiting.Or(roaring.AndNot(hosts, s.Canaries(svc)))
		}
	}
	if waiting.And(s.Members(svc)); !waiting.IsEmpty() && fleet.BoundsSwitching(svc.Spec.Policy) {
		turns.Waiting = fleet.EncodeHosts(waiting)
		svc.Turns = turns
	}
}

// switchingBounds returns the part of the policy that goals carry through a restore, or nil.
func (svc *Service) switchingBounds() *api.Policy {
	policy := svc.Spec.GetPolicy()
	if policy == nil || !fleet.BoundsSwitching(policy) {
		return nil
	}
	return &api.Policy{MaxUnavailable: policy.MaxUnavailable, MaxUnavailablePerRack: policy.MaxUnavailablePerRack}
}

// adoptSwitchingBounds takes max_unavailable from the last goal if the record has none, so that keep does not move all hosts at once.
func (svc *Service) adoptSwitchingBounds(last *api.Goal) {
	bounds := last.GetRunningPolicy()
	if bounds == nil || !fleet.BoundsSwitching(bounds) || fleet.BoundsSwitching(svc.Spec.Policy) {
		return
	}
	svc.Spec = fleet.ShallowCopy(svc.Spec)
	svc.Spec.Policy = fleet.ShallowCopy(svc.Spec.Policy)
	svc.Spec.Policy.MaxUnavailable, svc.Spec.Policy.MaxUnavailablePerRack = bounds.MaxUnavailable, bounds.MaxUnavailablePerRack
}
