package state

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

type barKey struct{ build, onlyRelease string }

// Barred returns the bar that forbids rolling out a build with the service's present settings, or nil.
func (svc *Service) Barred(build string) *api.Bar {
	if bar := svc.bars[barKey{build: build}]; bar != nil || build != svc.Stable().GetBuild() {
		return bar
	}
	return svc.bars[barKey{build, fleet.ReleaseID(build, svc.settings())}]
}

// bar forbids rolling out a rollout's release again. It bars the whole build, unless the stable release has the same
// build: then it bars only this combination of build and settings.
func (svc *Service) bar(r *api.Rollout, cause api.Cause, reason string) {
	release := r.Release
	bar := &api.Bar{Build: release.Build, Cause: cause, Reason: reason, SettingsRevision: r.SettingsRevision}
	switch first, last := svc.Stable(), svc.StableIn(svc.lastStage()); {
	case first.GetId() == release.Id || last.GetId() == release.Id:
		return
	case first.GetBuild() == release.Build || last.GetBuild() == release.Build:
		bar.OnlyRelease = release.Id
	case cause == api.Cause_CAUSE_OPERATOR || slices.ContainsFunc(svc.Good, withBuild(release.Build)):
		// Hosts may remember this as a good build and start it when they are cut off, so the goal must tell them not
		// to.
		svc.Withdrawn = newest(append(svc.Withdrawn, release.Build), keptWithdrawals)
		svc.Good = slices.DeleteFunc(svc.Good, withBuild(release.Build))
	}
	svc.Bars = append(svc.Bars, bar)
	svc.bars[barKey{bar.Build, bar.OnlyRelease}] = bar
}

func withBuild(build string) func(*api.Release) bool {
	return func(r *api.Release) bool { return r.Build == build }
}

func (s *State) liftBarOnOrder(svc *Service, by string, req *api.LiftBarRequest) error {
	if req.Reason == "" {
		return reject(Invalid, "lifting a bar needs a reason: say what was at fault, if the build was not")
	}
	search := search[string]{what: "barred build", prefix: req.Build}
	for _, bar := range svc.Bars {
		search.consider(bar.Build, bar.Build)
	}
	build, err := search.result()
	if err == nil {
		s.liftBar(svc, by, build, req.Reason)
	}
	return err
}

// liftBar lets a build be rolled out again, and clears the blame from the commits that it was built from. It changes no
// assignment. A withdrawn build stays withdrawn until a new rollout of it succeeds.
func (s *State) liftBar(svc *Service, by, build, reason string) {
	ofBuild := func(bar *api.Bar) bool { return bar.Build == build }
	if !slices.ContainsFunc(svc.Bars, ofBuild) {
		return
	}
	for _, bar := range svc.Bars {
		if ofBuild(bar) {
			delete(svc.bars, barKey{bar.Build, bar.OnlyRelease})
		}
	}
	svc.Bars = slices.DeleteFunc(svc.Bars, ofBuild)
	svc.forgetCanaryRuns(build)
	for _, c := range svc.Commits {
		if c.Build == build {
			c.CulpritBecause, c.CulpritProvedBy = "", nil
		}
	}
	s.record(by, "lifted the bar on build %s of %s, which was not at fault: %s", fleet.Short(build), svc.Name(), reason)
}
