package leader

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// decideAfterLoss is for a service that waits for an operator to say what its hosts are to keep. Their reports may be about releases that
// the record lacks, so nothing is decided from those. A rollout waits even past its deadline, since it may have succeeded.
// Builds are taken back from the stores.
func (s *service) decideAfterLoss(svc *state.Service) rollout.Decision {
	d := rollout.Decision{Wait: rollout.Waitf("an operator to say what its hosts are to run, with `fleetwave keep %s`", svc.Name())}
	if s.lostNoGoal(svc) {
		d.Command = &api.Command{Kind: &api.Command_Keep{Keep: &api.KeepRequest{Recorded: true, Thaw: true, Reason: "no relay has a newer goal"}}}
	} else if update := s.Stores.NextUpdate(svc); s.rejections.holdsBack(s.Now(), svc, update).What == "" {
		d.Command = update
	}
	return d
}

// lostNoGoal reports whether the controllers' own log has been vouched for, and every relay has shown a goal that is no newer than that.
func (s *service) lostNoGoal(svc *state.Service) bool {
	return !svc.Loss.FromBackup && s.Reports.AllShowGoal(svc.Name(), svc.Loss.KnownEpoch)
}

// mayYetShowNoLoss reports whether orders should wait for the relays to connect, rather than be refused.
func (s *service) mayYetShowNoLoss(svc *state.Service) bool {
	return svc.Loss != nil && !svc.Loss.FromBackup && (!s.Reports.KnowsAbsence() || s.lostNoGoal(svc))
}

// CheckLastGoal refuses a keep that depends on what hosts have, and brings an older goal than some relay has. A plain keep always
// depends on that. A return to the record does if no store has the recorded build, which the stores may have deleted since the backup.
func (t *term) CheckLastGoal(keep *api.Command) error {
	svc, _ := t.State.Service(keep.Service)
	if _, answered := t.State.Answered(keep); answered || svc == nil || svc.Loss == nil || keep.GetKeep().Build != "" {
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

// answerAfterLoss gives a host no permit, as if there were no leader, so that it restarts what it knows to be good. But it is told if
// the record has barred that.
func answerAfterLoss(grant *api.Grant, svc *state.Service, want *api.Activation) {
	barred := func(r *api.Rollout) bool { return r != nil && svc.Barred(r.Release.Build) != nil }
	if slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool { return r.Release.Id == want.Release && barred(r) }) ||
		slices.ContainsFunc(svc.Recalls, func(r *api.Recall) bool { return r.Release == want.Release && barred(svc.Rollout(r.Rollout)) }) {
		grant.Revoking = append(grant.Revoking, &api.Activation{Service: want.Service, Group: want.Group, Release: want.Release})
	}
}
