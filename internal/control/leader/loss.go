package leader

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/control/restore"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// decideAfterLoss is for a service that waits for an operator to say what its hosts are to keep. Their reports may be about releases that
// the record lacks, so nothing is decided from those. A rollout waits even past its deadline, since it may have succeeded.
// The leader never ends that wait itself, since what it has not heard proves nothing. Builds are taken back from the stores.
func (s *service) decideAfterLoss(svc *state.Service) rollout.Decision {
	d := rollout.Decision{Wait: rollout.Waitf("an operator to say what its hosts are to run, with `fleetwave keep %s`", svc.Name())}
	if update := s.Stores.NextUpdate(svc); s.rejections.holdsBack(s.Now(), svc, update).What == "" {
		d.Command = update
	}
	return d
}

// CheckLastGoal refuses a keep that lacks something which only the leader's reports show.
func (t *term) CheckLastGoal(keep *api.Command) error {
	svc, _ := t.State.Service(keep.Service)
	if _, answered := t.State.Answered(keep); answered || svc == nil || svc.Loss == nil {
		return nil
	}
	return cmp.Or(t.checkGoalIsNewest(svc, keep), t.checkChoiceIsStored(svc, keep), t.checkReadersAreKnown(svc, keep))
}

// checkGoalIsNewest refuses a keep that depends on what hosts have, and brings an older goal than some relay has. A plain keep always
// depends on that. A return to the record does if no store has the recorded build, which the stores may have deleted since the backup.
func (t *term) checkGoalIsNewest(svc *state.Service, keep *api.Command) error {
	if keep.GetKeep().Build != "" {
		return nil
	}
	why := ""
	if keep.GetKeep().Recorded {
		lost := t.Stores.LostBuild(svc)
		if lost == "" {
			return nil
		}
		why = "no store has build " + fleet.Short(lost) + " any more, and "
	}
	if relay := t.Reports.WithNewerGoal(svc.Name(), max(keep.LastGoal.GetEpoch(), svc.Loss.KnownEpoch)); relay != "" {
		return rejection.Conflictf("%srelay %s has a newer goal of %s than this order brings: run `fleetwave keep` where that relay can be reached",
			why, relay, svc.Name())
	}
	return nil
}

// checkChoiceIsStored refuses to send hosts to a build that they have left, unless a store has said since the loss that it has that build.
// The record's word is as old as the backup.
func (t *term) checkChoiceIsStored(svc *state.Service, keep *api.Command) error {
	if keep.LastGoal.GetEpoch() <= svc.Loss.KnownEpoch {
		return nil
	}
	for _, build := range svc.BuildsChosenBy(keep.GetKeep()) {
		onHosts := slices.ContainsFunc(fleet.Releases(keep.LastGoal), func(r *api.Release) bool { return r.Build == build })
		if !onHosts && !t.Stores.InSomeStore(build) {
			return rejection.Conflictf("no store in reach has build %s of %s: start one that has it, or keep what runs, or another build",
				fleet.Short(build), svc.Name())
		}
	}
	return nil
}

// checkReadersAreKnown refuses to keep data while one of its readers runs on hosts and is not on record, so that its bounds are unknown.
func (t *term) checkReadersAreKnown(svc *state.Service, keep *api.Command) error {
	readers := slices.Concat(svc.Spec.Run.GetReaders(), keep.LastGoal.GetReaders())
	if len(readers) == 0 {
		return nil
	}
	for _, lost := range t.Stores.LostServices() {
		if slices.Contains(readers, lost) {
			return rejection.Conflictf("%s may read %s, and is newer than the record: first apply its file, and run `fleetwave keep %[1]s`", lost, svc.Name())
		}
	}
	return nil
}

// addStoredBars completes the last goal that a keep brings, which lists only the latest bars, with those that the stores have.
func (l *Leader) addStoredBars(cmd *api.Command) {
	if cmd.GetKeep() != nil && cmd.LastGoal != nil {
		cmd.LastGoal = restore.WithBars(cmd.LastGoal, l.Stores.ForgottenBars(cmd.Service))
	}
}

// MayHaveLost reports whether a service that is not on record may be running all the same. A new leader has yet to hear who knows it.
func (l *Leader) MayHaveLost(service string) bool {
	return !l.State.HasEveryDurableEntry() && (l.IsNew() || slices.Contains(l.Stores.LostServices(), service))
}

// MayLoseDecisions reports whether entries have been committed for some time without becoming durable.
func (l *Leader) MayLoseDecisions() bool { return l.durability.stuck() }

// answerAfterLoss gives a host no permit, as if there were no leader, so that it restarts what it knows to be good. But it is told if
// the record has barred that.
func answerAfterLoss(grant *api.Grant, svc *state.Service, want *api.Activation) {
	barred := func(r *api.Rollout) bool { return r != nil && svc.Barred(r.Release.Build) != nil }
	if slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool { return r.Release.Id == want.Release && barred(r) }) ||
		slices.ContainsFunc(svc.Recalls, func(r *api.Recall) bool { return r.Release == want.Release && barred(svc.Rollout(r.Rollout)) }) {
		grant.Revoking = append(grant.Revoking, &api.Activation{Service: want.Service, Group: want.Group, Release: want.Release})
	}
}
