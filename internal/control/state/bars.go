package state

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Barred returns the bar that forbids running a build, or nil.
func (svc *Service) Barred(build string) *api.Bar { return svc.bars[build] }

// barOn returns the bar that keeps a commit's build from shipping, or nil. A build that a later stage runs cannot be barred, as when a
// revert has brought it back. A verdict on that commit's rollout then stands in for a bar, against that commit alone.
func (svc *Service) barOn(c *api.Commit, build string) *api.Bar {
	// A build that has been barred is no longer among the good ones, even if its bar was lifted.
	if bar := svc.Barred(build); bar != nil || slices.IndexFunc(svc.Good(), func(r *api.Release) bool { return r.Build == build }) < 1 {
		return bar
	}
	for _, r := range slices.Backward(svc.Rollouts) {
		if r.ToSeq == c.Seq && r.Release.Build == build && r.StageIndex == 0 {
			if r.Ending.GetCause() != api.Cause_CAUSE_VERDICT || r.Previous.GetBuild() == build {
				break
			}
			return &api.Bar{Build: build, Cause: r.Ending.Cause, Reason: r.Ending.Reason, Settings: settingsDigest(r.Release.Run), Made: r.Ending.Ended}
		}
	}
	return nil
}

// bar forbids running a release's build again, unless a stage has it as its stable one: the fault then lies elsewhere.
func (s *State) bar(svc *Service, release *api.Release, bar *api.Bar) {
	isStable := func(stage *api.StageRecord) bool { return at(stage.Good, 0).GetBuild() == release.Build }
	if svc.Barred(release.Build) != nil || slices.ContainsFunc(svc.Stages, isStable) {
		return
	}
	bar.Build, bar.Settings, bar.Made = release.Build, settingsDigest(release.Run), s.data.Now
	svc.Bars, svc.bars[bar.Build] = append(svc.Bars, bar), bar

	succeeded := func(r *api.Rollout) bool {
		return r.Release.Build == bar.Build && r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED
	}
	if bar.Cause == api.Cause_CAUSE_OPERATOR || slices.ContainsFunc(svc.Rollouts, succeeded) {
		// Hosts may remember this as a good build and start it when they are cut off, so the goal must tell them not to.
		svc.Withdrawn = newest(append(svc.Withdrawn, bar.Build), keptWithdrawals)
	}
	svc.dropReleases(func(r *api.Release) bool { return r.Build == bar.Build })
}

// BarredUnderOther returns the builds that were barred under other settings than these, oldest first.
func (svc *Service) BarredUnderOther(run *api.Run) []string {
	digest := settingsDigest(run)
	return svc.barredUnder(func(settings string) bool { return settings != digest })
}

// BarredUnderReplaced returns the builds that were barred under the service's present settings, oldest first. It returns
// none if run would leave those settings as they are.
func (svc *Service) BarredUnderReplaced(run *api.Run) []string {
	digest, replaced := settingsDigest(run), settingsDigest(svc.Spec.Run)
	return svc.barredUnder(func(settings string) bool { return settings == replaced && settings != digest })
}

func (svc *Service) barredUnder(match func(settings string) bool) (builds []string) {
	for _, bar := range svc.Bars {
		if match(bar.Settings) {
			builds = append(builds, bar.Build)
		}
	}
	return builds
}

func (s *State) liftBarOnOrder(svc *Service, by string, req *api.LiftBarRequest) error {
	if req.Reason == "" {
		return reject(Invalid, "lifting a bar needs a reason: say what was at fault, if the build was not")
	}
	search := search[string]{what: "barred build", prefix: req.Build}
	for _, bar := range svc.Bars {
		search.consider(bar.Build, bar.Build)
	}
	for _, b := range svc.Builds {
		if svc.heldBack(b.Id) {
			search.consider(b.Id, b.Id)
		}
	}
	build, err := search.result()
	if err == nil {
		s.liftBar(svc, by, build, req.Reason)
	}
	return err
}

// heldBack reports whether a build has failed on the canaries, and so may run nowhere else until it has been cleared.
func (svc *Service) heldBack(build string) bool {
	return len(svc.standing(build, svc.nextDigest, 0).Failures) > 0
}

// liftBar forgets the bar on a build and what the canaries have shown about it, and so all that followed from those. It changes
// no assignment. A withdrawn build stays withdrawn until a new rollout of it succeeds.
func (s *State) liftBar(svc *Service, by, build, reason string) {
	if svc.Barred(build) == nil && !svc.heldBack(build) {
		return
	}
	delete(svc.bars, build)
	svc.Bars = slices.DeleteFunc(svc.Bars, func(bar *api.Bar) bool { return bar.Build == build })
	svc.forgetCanaryRuns(build)
	s.record(by, "lifted the bar on build %s of %s, which was not at fault: %s", fleet.Short(build), svc.Name(), reason)
}
