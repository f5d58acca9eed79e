package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file takes a bad release out of every stage at once, together with the later releases that contain it.

// A withdrawal is the decision to do that.
type withdrawal struct {
	// bad is the rollout whose release was rejected. It is the running one, or a success.
	bad     *api.Rollout
	cause   api.Cause
	reason  string
	decided *api.Stamp
	// by and comment are for the record of each success that is undone.
	by, comment string
	// covers reports whether a release is to be withdrawn.
	covers func(*api.Release) bool
}

// containing returns a test for the releases that have a bad release's fault. Every later one is taken to have it,
// unless it goes back to a build that is older than the bad one.
func (svc *Service) containing(bad *api.Release) func(*api.Release) bool {
	older := map[string]bool{}
	for _, r := range slices.Concat(svc.Good, svc.laterReleases()) {
		older[r.Build] = older[r.Build] || r.Sequence < bad.Sequence && r.Build != bad.Build
	}
	return func(r *api.Release) bool { return r.Id == bad.Id || r.Sequence > bad.Sequence && !older[r.Build] }
}

// rollBackStages carries out an operator's rollback of a service that has stages.
func (s *State) rollBackStages(svc *Service, cmd *api.Command, req *api.RollbackRequest) (*api.Rollout, error) {
	bad, err := s.rolloutToUndo(svc, req)
	if err != nil {
		return nil, err
	}
	if bad == svc.Running() && bad.StageIndex == 0 && bad.Release.Id != svc.Stable().GetId() {
		return s.rollback(svc, cmd, &api.RollbackRequest{Reason: req.Reason}) // No stage has it yet.
	}
	w := withdrawal{
		bad: bad, cause: api.Cause_CAUSE_OPERATOR, reason: "rolled back by " + cmd.By + suffix(": ", req.Reason),
		decided: cmd.Decided, by: cmd.By, comment: req.Reason, covers: svc.containing(bad.Release),
	}
	for i, stage := range svc.Spec.Stages {
		if good := svc.GoodIn(i); len(good) > 0 && len(slices.DeleteFunc(slices.Clone(good), w.covers)) == 0 {
			return nil, reject(Conflict, "stage %s of %s has no earlier good build to return to: ship one", stage.Name, svc.Name())
		}
	}
	s.withdraw(svc, w)
	s.record(cmd.By, "rolled back rollout %s of %s, in every stage%s", bad.Id, svc.Name(), suffix(": ", req.Reason))
	return bad, nil
}

// rolloutToUndo returns the rollout that an operator's rollback is about: the one that it names, or else the running
// one, or else the newest success.
func (s *State) rolloutToUndo(svc *Service, req *api.RollbackRequest) (r *api.Rollout, err error) {
	stage, running := 0, svc.Running()
	if req.Stage != "" {
		if stage, err = svc.stageNamed(req.Stage); err != nil {
			return nil, err
		}
	}
	switch {
	case req.Rollout != "":
		owner, named, err := s.FindRollout(req.Rollout)
		if err != nil || owner != svc {
			return nil, reject(NotFound, "%[1]s has no rollout %[2]s: see `fleetwave history %[1]s`", svc.Name(), req.Rollout)
		}
		r = named
	case running != nil && (req.Stage == "" || int(running.StageIndex) == stage):
		r = running
	default:
		r = svc.rollout(svc.StableIn(stage).GetRollout())
	}
	isGood := func(good *api.Release) bool { return good.Id == r.Release.Id }
	switch {
	case r == nil:
		return nil, reject(Conflict, "%s has no rollout to undo there: ship the build that you want", svc.Name())
	case r != running && (r.Withdrawal != nil || !slices.ContainsFunc(svc.Good, isGood)):
		return nil, reject(Conflict, "rollout %s has been rolled back already, or no stage has its release any more: "+
			"to undo what a stage runs now, run `fleetwave rollback %s --stage NAME`", r.Id, svc.Name())
	}
	return r, nil
}

// rejectInLaterStage applies a verdict against the running rollout, whose release has succeeded in earlier stages.
func (s *State) rejectInLaterStage(svc *Service, decided *api.Stamp, reason string) {
	r := svc.Running()
	if r.Release.Id == svc.StableIn(svc.lastStage()).GetId() {
		// The whole fleet has run this release, and a verdict never bars such a one.
		s.endRolledBack(svc, decided, api.Cause_CAUSE_VERDICT, reason)
		svc.leaveGate(r)
		return
	}
	s.withdraw(svc, withdrawal{
		bad: r, cause: api.Cause_CAUSE_VERDICT, reason: reason, decided: decided,
		by: "the verdict in stage " + r.Stage, comment: reason, covers: svc.containing(r.Release),
	})
}

func (s *State) withdraw(svc *Service, w withdrawal) {
	releases := []*api.Release{w.bad.Release}
	if r := svc.Running(); r != nil && w.covers(r.Release) {
		releases = append(releases, r.Release)
		s.endRolledBack(svc, w.decided, w.cause, w.reason)
	} else if r != nil {
		s.endRolledBack(svc, w.decided, api.Cause_CAUSE_OVERTAKEN, fmt.Sprintf("rollout %s was %s", w.bad.Id, w.reason))
	}
	releases = append(releases, slices.DeleteFunc(slices.Clone(svc.Good), func(r *api.Release) bool { return !w.covers(r) })...)

	s.removeFromStages(svc, w)
	svc.barWithdrawn(w, releases)
	s.markSuccessesWithdrawn(svc, w)
	svc.markWithdrawn(func(r *api.Release) bool { return w.covers(r) || r.Sequence > svc.Stable().GetSequence() })

	// As with one stage, a verdict blames the settings only if nothing else had changed.
	settingsAtFault := w.cause == api.Cause_CAUSE_OPERATOR || w.bad.Release.Build == svc.Stable().GetBuild()
	if settingsAtFault && svc.keepsChanges(w.bad.Release, svc.Stable()) {
		svc.SettingsWithdrawnWith = w.bad.Id
	} else if svc.Stable() == nil {
		svc.SettingsWithdrawnWith = ""
	}
	why := w.reason
	if w.cause == api.Cause_CAUSE_VERDICT {
		why = fmt.Sprintf("rejected in stage %s: %s", w.bad.Stage, w.reason)
	}
	for _, g := range svc.CanaryGroups {
		s.cancelCanaryRun(svc, g, fmt.Sprintf("rollout %s was %s", w.bad.Id, why))
	}
	svc.stopTrain(w.bad, why)
	svc.Next = nil
}

// removeFromStages returns each stage to its newest release that is not withdrawn, and starts the rollback deadlines.
func (s *State) removeFromStages(svc *Service, w withdrawal) {
	var undone []*api.Rollout
	hosts := map[*api.Rollout]*roaring.Bitmap{}
	for stage := range svc.Stages {
		stable := svc.StableIn(stage)
		*svc.goodList(stage) = slices.DeleteFunc(svc.GoodIn(stage), w.covers)
		r := svc.rollout(stable.GetRollout())
		if r == nil || !w.covers(stable) {
			continue
		}
		// Stages share a rollout if they were made after it.
		if hosts[r] == nil {
			undone, hosts[r] = append(undone, r), roaring.New()
		}
		hosts[r].Or(s.HostsIn(svc, stage))
	}
	for _, r := range undone {
		s.recallFrom(svc, r, fleet.EncodeHosts(hosts[r]), w.decided)
	}
}

// barWithdrawn bars the withdrawn releases, of which the first is the bad one. If its build is still good with other
// settings, the fault is in the settings, and no build is barred as a whole.
func (svc *Service) barWithdrawn(w withdrawal, releases []*api.Release) {
	onlySettings := slices.ContainsFunc(svc.Good, withBuild(w.bad.Release.Build))
	for i, r := range releases {
		bar := &api.Bar{Build: r.Build, Cause: w.cause, Reason: w.reason, SettingsRevision: r.SettingsRevision, PassedFirstStage: true}
		if i > 0 {
			bar.Inherited = true
			bar.Reason = fmt.Sprintf("withdrawn because it came after build %s (%s)", fleet.Short(w.bad.Release.Build), w.reason)
		}
		if onlySettings {
			bar.OnlyRelease = r.Id
		}
		key := barKey{bar.Build, bar.OnlyRelease}
		if svc.bars[key] != nil {
			continue
		}
		svc.Bars, svc.bars[key] = append(svc.Bars, bar), bar
		if !onlySettings {
			svc.Withdrawn = newest(append(svc.Withdrawn, r.Build), keptWithdrawals)
		}
	}
}

// markSuccessesWithdrawn replaces the rollouts instead of changing them, since a dry run shares them with the real state.
func (s *State) markSuccessesWithdrawn(svc *Service, w withdrawal) {
	for i, r := range svc.Rollouts {
		succeeded := r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED
		if succeeded && r.Withdrawal == nil && r.Release.Sequence >= w.bad.Release.Sequence && w.covers(r.Release) {
			r = proto.CloneOf(r)
			r.Withdrawal = &api.Withdrawal{Ordered: cmp.Or(w.decided, s.data.Now), Committed: s.data.Now, OrderedBy: w.by, Reason: w.comment}
			svc.Rollouts[i] = r
			svc.notify(r, "rollout.withdrawn")
		}
	}
}

// blamesOwnCommit reports whether a bar on the build of the oldest waiting commit shows that commit to be at fault. If the
// build got past the first stage, that takes a parent which has run in every stage.
func (svc *Service) blamesOwnCommit(bar *api.Bar) bool {
	parentIsProven := svc.Stable().GetId() == svc.StableIn(svc.lastStage()).GetId()
	return bar.GetCause() == api.Cause_CAUSE_VERDICT && !bar.ByCanaries && !bar.Inherited && (!bar.PassedFirstStage || parentIsProven)
}
