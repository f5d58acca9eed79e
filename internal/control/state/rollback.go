package state

import (
	"cmp"
	"fmt"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// checkRollback returns the success that an operator's rollback would withdraw, or nil if it only ends the running rollout.
func (s *State) checkRollback(svc *Service, cmd *api.Command) (success *api.Rollout, err error) {
	running := svc.Running()
	// Ending a rollout that only repeats the stable release would leave every host on what the operator objects to.
	if running == nil || running.Release.Id == svc.Stable().GetId() {
		if len(svc.Good) < 2 {
			return nil, reject(Conflict, "%s has no earlier good build to return to: ship one", svc.Name())
		}
		_, success, _ = s.FindRollout(svc.Stable().Rollout)
		if success == nil {
			return nil, reject(NotFound, "the rollout of the stable build is no longer kept: ship the build that you want")
		}
	}

	named, undone := cmd.GetRollback().GetRollout(), cmp.Or(success, running)
	switch _, meant, _ := s.FindRollout(named); {
	case named == "" || meant != nil && (meant == running || meant == success):
		return success, nil
	case meant.GetEnding().GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK:
		return nil, reject(Conflict, "rollout %s has been rolled back already, so a rollback now would bar build %s: "+
			"to do that on purpose, run `fleetwave rollback %s --rollout %s`",
			meant.Id, fleet.Short(undone.Release.Build), svc.Name(), undone.Id)
	}
	return nil, reject(Conflict, "a rollback now would undo rollout %s, not %s: see `fleetwave history %s`",
		undone.Id, named, svc.Name())
}

// rollback carries out an operator's rollback, which ends the running rollout, withdraws the last success, or does
// both.
func (s *State) rollback(svc *Service, cmd *api.Command, req *api.RollbackRequest) (*api.Rollout, error) {
	success, err := s.checkRollback(svc, cmd)
	if err != nil {
		return nil, err
	}
	undone, reason := cmp.Or(success, svc.Running()), "rolled back by "+cmd.By+suffix(": ", req.Reason)
	restored := svc.Stable()
	if success != nil {
		restored = svc.fallback()
	}
	if svc.keepsChanges(undone.Release, restored) {
		svc.SettingsWithdrawnWith = undone.Id
	}
	if svc.Running() != nil {
		s.rollBack(svc, cmd.Decided, api.Cause_CAUSE_OPERATOR, reason)
	}
	if success != nil {
		success.Withdrawal = &api.Withdrawal{
			Ordered: cmp.Or(cmd.Decided, s.data.Now), Committed: s.data.Now, OrderedBy: cmd.By, Reason: req.Reason,
		}
		svc.Good, svc.Next = svc.Good[1:], nil
		svc.bar(success, api.Cause_CAUSE_OPERATOR, reason)
		s.recall(svc, success, cmd.Decided)
		svc.markWithdrawn(func(r *api.Release) bool { return r.Id == success.Release.Id })
		svc.notify(success, "rollout.withdrawn")
	}
	for _, g := range svc.CanaryGroups {
		s.cancelCanaryRun(svc, g, fmt.Sprintf("rollout %s was %s", undone.Id, reason))
	}
	svc.stopTrain(undone, reason)
	s.record(cmd.By, "rolled back rollout %s of %s%s", undone.Id, svc.Name(), suffix(": ", req.Reason))
	return undone, nil
}

// recall starts the rollback deadline for the hosts that were told to run a rollout's release.
func (s *State) recall(svc *Service, r *api.Rollout, decided *api.Stamp) {
	stage := min(int(r.StageIndex), svc.lastStage()) // The stages may have been removed since a success.
	if len(r.Waves) == 0 || r.Release.Id == svc.StableIn(stage).GetId() {
		return
	}
	hosts := svc.WaveHosts
	if InLastWave(r) {
		hosts = fleet.EncodeHosts(s.HostsIn(svc, stage))
	}
	s.recallFrom(svc, r, hosts, decided)
}

func (s *State) recallFrom(svc *Service, r *api.Rollout, hosts []byte, decided *api.Stamp) {
	recall := &api.Recall{
		Rollout: r.Id, Release: r.Release.Id, Hosts: hosts,
		DueFleetMs: cmp.Or(decided, s.data.Now).FleetMs + svc.Spec.Policy.RollbackDeadlineMs,
	}
	svc.Recalls = newest(append(svc.Recalls, recall), keptRecalls)
	s.beginTurnsBack(svc, r, recall)
}
