package state

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// This file sums up the results of builds and canary runs. A failure counts unless something explains it: an incident, a
// host that cannot run sound releases either, or a later pass.

// failuresToConvict is the number of rounds in a trial.
const failuresToConvict = 2

// MaxCancelledRuns is how often one release is tried without a result, before it is left to the waves.
const MaxCancelledRuns = 4

// A Standing is what the canaries have shown about one build under one version of the settings.
type Standing struct {
	// Running is the run that has not ended, or nil. Last is the latest that has. Neither is a control that did well.
	Running, Last *api.CanaryRun
	// Failures are the failed runs that still count, oldest first.
	Failures []*api.CanaryRun
	// PassedAt is the fleet time at which its latest pass ended, or zero.
	PassedAt int64
	// Cancelled counts the runs that showed nothing, other than for an incident.
	Cancelled int

	passedIn []string
	// firstPassedAt is the fleet time at which its earliest pass ended, or zero.
	firstPassedAt int64
	// succeeded means that a rollout of the release has, which is worth a pass in every region.
	succeeded bool
	// clearedAt is the fleet time at which a pass last made up for earlier failures, or zero.
	clearedAt int64
}

// standing sums up the runs of a build under some settings. It ignores failures that ended at or before since, a fleet
// time.
func (svc *Service) standing(build, settings string, since int64) (s Standing) {
	s.succeeded = slices.ContainsFunc(svc.Good(), func(good *api.Release) bool {
		return good.Build == build && settingsDigest(good.Run) == settings
	})
	for _, run := range svc.runsOf[build] {
		if run.Settings != settings {
			continue
		}
		switch {
		case run.Result == api.CanaryRun_RESULT_PASSED:
			s.passedIn, s.PassedAt = append(s.passedIn, run.Regions...), run.Ended.FleetMs
			s.firstPassedAt = cmp.Or(s.firstPassedAt, s.PassedAt)
		case run.Result == api.CanaryRun_RESULT_FAILED && !s.succeeded && run.Ended.FleetMs > since && !svc.excused(run):
			s.Failures = append(s.Failures, run)
		case run.Control:
			continue
		case run.Result == api.CanaryRun_RESULT_CANCELLED && !run.ControlFails:
			s.Cancelled++
		}
		if len(s.Failures) > 0 && s.clearedBy(run) {
			s.Failures, s.clearedAt = nil, run.Ended.FleetMs
		}
		s.Last = run
	}
	for _, round := range svc.CanaryRounds {
		if run := round.Sides[0].Run; run.Build == build && run.Commit != "" {
			s.Running = run
		}
	}
	return s
}

// excused reports whether a failed run says nothing about its release. An incident explains a start that was tried during it, but
// not the failure of a program that was still well when it ended.
func (svc *Service) excused(run *api.CanaryRun) bool {
	from := run.Ended
	if run.FailedAtStart {
		from = run.Opened
	}
	return run.HadPassed || includes(svc.DoubtedHosts, run.FailedOn) ||
		svc.pastIncidentExplains(api.Incident_KIND_PROGRAMS, from.FleetMs, run.Ended.FleetMs)
}

// clearedBy reports whether the run that follows s.Last makes up for the failures. In a trial that takes two passes, or one if
// the build has only ever failed on a single host. A run by itself follows a failure only where no trial can be held.
func (s Standing) clearedBy(run *api.CanaryRun) bool {
	passed := run.Result == api.CanaryRun_RESULT_PASSED
	if run.Round != 2 || run.Control || run.Result == api.CanaryRun_RESULT_CANCELLED {
		return passed && run.Round == 0
	}
	passedBefore := s.Last.GetResult() == api.CanaryRun_RESULT_PASSED
	return passed && passedBefore || (passed || passedBefore) && len(s.FailedOn()) == 1
}

// lastRounds returns the latest failures, as many as a trial has rounds.
func (s Standing) lastRounds() []*api.CanaryRun {
	return s.Failures[max(0, len(s.Failures)-failuresToConvict):]
}

// lostTwice reports whether a control has outlasted each of the latest failures.
func (s Standing) lostTwice() bool {
	rounds := s.lastRounds()
	return len(rounds) == failuresToConvict && !slices.ContainsFunc(rounds, func(run *api.CanaryRun) bool { return !run.Outlasted })
}

// PassedIn reports whether the build has passed in one of some regions, and no failure counts against it. With no regions, any will do.
func (s Standing) PassedIn(regions ...string) bool {
	there := func(region string) bool { return len(regions) == 0 || slices.Contains(regions, region) }
	return s.succeeded || len(s.Failures) == 0 && slices.ContainsFunc(s.passedIn, there)
}

// FailedOn returns the hosts of the failures, in order of name.
func (s Standing) FailedOn() (hosts []string) {
	for _, run := range s.Failures {
		hosts = append(hosts, run.FailedOn...)
	}
	return distinct(hosts)
}

// FailedIn returns the regions of the failures. The fault may show only there, so a pass elsewhere says nothing about it.
func (s Standing) FailedIn() (regions []string) {
	for _, run := range s.Failures {
		regions = append(regions, run.Regions...)
	}
	return distinct(regions)
}

func distinct(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

// setCanaryRuns replaces the list of ended runs, and its index.
func (svc *Service) setCanaryRuns(runs []*api.CanaryRun) {
	svc.CanaryRuns = runs[max(0, len(runs)-keptCanaryRuns):]
	svc.indexCanaryRuns()
}

func (svc *Service) indexCanaryRuns() {
	svc.runsOf = make(map[string][]*api.CanaryRun, len(svc.CanaryRuns))
	for _, run := range svc.CanaryRuns {
		svc.runsOf[run.Build] = append(svc.runsOf[run.Build], run)
	}
}

// forgetCanaryRuns lets a build be tried afresh.
func (svc *Service) forgetCanaryRuns(build string) {
	svc.setCanaryRuns(slices.DeleteFunc(slices.Clone(svc.CanaryRuns), func(run *api.CanaryRun) bool { return run.Build == build }))
}

// attempts is what the builders have shown about one commit, without some others.
type attempts struct {
	// settled is the latest result that has a build or a conflict, or nil.
	settled *api.BuildResult
	// failures are those that still count, oldest first. There are none once the commit has been built.
	failures []*api.BuildResult
	// clearedAt is the fleet time at which it was built after a failure, or zero.
	clearedAt int64
}

// attemptsAt sums up the attempts to build a commit without some others. It ignores failures that ended at or before
// since, a fleet time.
func (svc *Service) attemptsAt(c *api.Commit, without []string, since int64) (a attempts) {
	for _, r := range c.Results {
		switch ended := r.Ended.FleetMs; {
		case !slices.Equal(r.Without, without):
		case r.Failure == "":
			if len(a.failures) > 0 {
				a.failures, a.clearedAt = nil, ended
			}
			a.settled = r
		case a.settled == nil && ended > since && !svc.pastIncidentExplains(api.Incident_KIND_BUILDS, ended-r.TookMs, ended):
			a.failures = append(a.failures, r)
		}
	}
	return a
}

// convictedBy returns the builders of the last rounds, if the commit failed in enough of them in a row while its control built.
func (a attempts) convictedBy() (builders []string) {
	if len(a.failures) < failuresToConvict {
		return nil
	}
	for _, r := range a.failures[len(a.failures)-failuresToConvict:] {
		if r.Control == "" || r.ControlFailed {
			return nil
		}
		builders = append(builders, r.Builder)
	}
	return distinct(builders)
}
