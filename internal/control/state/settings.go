package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// settings returns the settings (the run section of the service file) for the next rollout. Each change to them is a
// revision. A rollout uses the newest revision. If that was withdrawn along with a release that contained it, the
// rollout uses the stable release's settings instead.
func (svc *Service) settings() *api.Run {
	if svc.SettingsWithdrawnWith != "" {
		return svc.Stable().Run
	}
	return svc.Spec.Run
}

// settingsRevision returns the revision that those settings come from.
func (svc *Service) settingsRevision() uint32 {
	if svc.SettingsWithdrawnWith != "" {
		return svc.Stable().SettingsRevision
	}
	return svc.SettingsRevision
}

// revisedBy reports whether applying these settings makes a new revision. Applying withdrawn settings again does, even
// if they are unchanged.
func (svc *Service) revisedBy(run *api.Run) bool {
	return svc.SettingsWithdrawnWith != "" || !proto.Equal(svc.Spec.Run, run)
}

// keepsChanges reports whether the newest settings still contain any of the changes between the release before and this
// release. If so, undoing the release must withdraw the settings, or the next rollout would bring the change back.
func (svc *Service) keepsChanges(release, before *api.Release) bool {
	if release == nil || before == nil {
		return false
	}
	changedSince := fleet.ChangedSettings(release.Run, svc.Spec.Run)
	return slices.ContainsFunc(fleet.ChangedSettings(before.Run, release.Run),
		func(key string) bool { return !slices.Contains(changedSince, key) })
}

// PendingSettings describes the newest settings, if they neither run nor are rolling out. Otherwise it returns nil.
func (svc *Service) PendingSettings() *api.PendingSettings {
	newest := svc.Stable()
	if r := svc.Running(); r != nil && r.StageIndex == 0 {
		newest = r.Release
	}
	if newest == nil || proto.Equal(newest.Run, svc.Spec.Run) {
		return nil
	}
	return &api.PendingSettings{
		Revision: svc.SettingsRevision, Changes: fleet.ChangedSettings(newest.Run, svc.Spec.Run),
		WithdrawnWith: svc.SettingsWithdrawnWith, RollOut: svc.SettingsWaiting(),
	}
}

// BarredUnderReplaced returns the builds that were barred under the revision that these settings would replace, oldest
// first. If the settings are unchanged it returns none or, with orLast, those barred under the previous revision.
func (svc *Service) BarredUnderReplaced(run *api.Run, orLast bool) (builds []string) {
	revision := svc.SettingsRevision
	if !svc.revisedBy(run) {
		if !orLast {
			return nil
		}
		revision--
	}
	for _, bar := range svc.Bars {
		// A bar on a build with particular settings does not prevent running it with others.
		inTheWay := bar.OnlyRelease == "" || bar.OnlyRelease == fleet.ReleaseID(bar.Build, run)
		if bar.SettingsRevision == revision && inTheWay && !slices.Contains(builds, bar.Build) {
			builds = append(builds, bar.Build)
		}
	}
	return builds
}

// requestSettings notes who gave the newest settings, and whether they are to roll out by themselves.
func (s *State) requestSettings(svc *Service, cmd *api.Command) {
	svc.SettingsAuthor, svc.SettingsRequested = cmd.By, nil
	if cmd.RollOut {
		svc.SettingsRequested = s.data.Now
	}
}

// SettingsWaiting reports whether the newest settings have yet to roll out by themselves. Settings that are barred with
// the stable build cannot, and go out with the next build instead.
func (svc *Service) SettingsWaiting() bool {
	stable := svc.Stable()
	return svc.SettingsRequested != nil && stable != nil && !proto.Equal(stable.Run, svc.settings()) && svc.Barred(stable.Build) == nil
}

// canarySettings returns the settings under which canaries try commits. Those that are about to roll out by themselves
// are left out until they have succeeded, so that a fault in them is not blamed on a commit.
func (svc *Service) canarySettings() *api.Run {
	if svc.SettingsWaiting() {
		return svc.Stable().Run
	}
	return svc.settings()
}

// rollOutSettings starts a rollout of the stable build with the newest settings.
func (s *State) rollOutSettings(svc *Service, revision uint32) (*api.Rollout, error) {
	if !svc.SettingsWaiting() || revision != svc.SettingsRevision || svc.Running() != nil || svc.FrozenBecause != "" {
		return nil, reject(Conflict, "revision %d of the settings of %s cannot roll out now", revision, svc.Name())
	}
	stable := svc.Stable()
	r, err := s.newRollout(svc, svc.SettingsAuthor, svc.Build(stable.Build), nil)
	if err != nil {
		return nil, err
	}
	r.SettingsOnly, r.Release.Commit = true, stable.Commit
	svc.accept(r)
	return r, nil
}

// settleSettingsRequest is called when a rollout has ended. Settings get one attempt, by themselves or with a build that
// their author ships. If they only rode along with somebody else's build and that failed, they still get theirs.
func (svc *Service) settleSettingsRequest(r *api.Rollout) {
	attempted := r.OrderedBy == svc.SettingsAuthor && r.Ending.Cause != api.Cause_CAUSE_OVERTAKEN
	if r.StageIndex == 0 && r.SettingsRevision == svc.SettingsRevision && (attempted || r.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED) {
		svc.SettingsRequested = nil
	}
}

// FailedUnderUntriedSettings reports whether a verdict rejected a build together with settings that no build had succeeded with,
// and that the stable release does not have either. Such a verdict does not show which of the two was at fault.
func (svc *Service) FailedUnderUntriedSettings(build string) bool {
	for _, r := range slices.Backward(svc.Rollouts) {
		if r.Release.Build == build && r.Ending.GetCause() == api.Cause_CAUSE_VERDICT {
			return r.Previous != nil && !proto.Equal(r.Release.Run, r.Previous.Run) && !proto.Equal(r.Release.Run, svc.Stable().GetRun())
		}
	}
	return false
}

// meantForBuild reports whether settings that have just failed by themselves were probably written for this build. A
// script that applies a file and then ships may need longer than the leader waits, and its new command or variables need
// not suit the old build. That verdict must not leave the new build with the old settings.
func (svc *Service) meantForBuild(shipper, build string) bool {
	last := svc.Latest()
	return last.GetSettingsOnly() && last.Id == svc.SettingsWithdrawnWith && last.OrderedBy == shipper &&
		last.Ending.Cause == api.Cause_CAUSE_VERDICT && last.Release.Build != build
}

// restoreSettings ends the withdrawal of the newest settings, and gives them to a rollout that is about to be accepted.
func (svc *Service) restoreSettings(r *api.Rollout) {
	svc.SettingsWithdrawnWith, r.SettingsWithheld = "", false
	r.Release.Run, r.Release.SettingsRevision = svc.Spec.Run, svc.SettingsRevision
	r.Release.Id = fleet.ReleaseID(r.Release.Build, r.Release.Run)
}
