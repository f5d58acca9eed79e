package branch

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file sums up the results of builds and canary runs, as evidence for the judge. A failure counts unless something explains it:
// an incident, a host that cannot run sound releases either, or a later pass.

// evidence sums up what is known of a commit's tree without some others. It ignores failures that ended at or before since, a fleet time.
func (br *Branch) evidence(c *api.Commit, without []string, since int64) judge.Evidence {
	e := br.attemptsAt(c, without, since)
	build, storing := e.Settled.GetBuild(), ""
	if slices.Equal(without, c.Without) {
		storing = c.Storing
	}
	longMs := br.longBakeOf(c, without)
	if e.NeedsLongRun = longMs > 0; build != "" || storing != "" {
		var cleared int64
		e.Canaries, cleared = br.standingSince(cmp.Or(build, storing), br.nextDigest, since, longMs)
		e.Bar, e.ClearedMs = br.barOn(c, build), max(e.ClearedMs, cleared)
	}
	switch {
	case len(e.BuildFailures) > 0:
		e.Status = judge.BuildFailed
	case e.Settled == nil:
		e.Status = judge.Unbuilt
	case build == "":
		e.Status = judge.Conflicting
	case e.Bar != nil:
		e.Status = judge.Barred
	case len(e.Canaries.Failures) > 0:
		e.Status = judge.Failed
	case e.Canaries.PassedIn():
		e.Status = judge.Passed
	default:
		e.Status = judge.Untried
	}
	return e
}

// attemptsAt is the part of evidence that comes from builders.
func (br *Branch) attemptsAt(c *api.Commit, without []string, since int64) (e judge.Evidence) {
	for _, r := range c.Results {
		switch ended := r.Ended.FleetMs; {
		case !slices.Equal(r.Without, without):
		case r.Failure == "":
			if len(e.BuildFailures) > 0 {
				e.BuildFailures, e.ClearedMs = nil, ended
			}
			e.Settled = r
		case e.Settled == nil && ended > since && !br.pastIncidentExplains(api.Incident_KIND_BUILDS, ended-r.TookMs, ended):
			e.BuildFailures = append(e.BuildFailures, r)
		}
	}
	return e
}

// standing sums up the runs of a build under some settings.
func (br *Branch) standing(build, settings string) judge.Standing {
	s, _ := br.standingSince(build, settings, 0, 0)
	return s
}

// standingSince ignores failures that ended at or before a fleet time. It also returns when a pass last made up for earlier failures.
// With longMs, only the pass of a long run counts, and that of a probe's length only if no more is asked for.
func (br *Branch) standingSince(build, settings string, since, longMs int64) (s judge.Standing, clearedMs int64) {
	s.Succeeded = slices.ContainsFunc(br.hosts.Good(), func(good *api.Release) bool {
		return good.Build == build && SettingsDigest(good.Run) == settings
	})
	for _, run := range br.runsOf[build] {
		switch {
		case run.Settings != settings:
			continue
		case run.Result == api.CanaryRun_RESULT_PASSED && run.LongBakeMs == 0 && (longMs > 0 || slices.ContainsFunc(s.Failures, judge.FailedLate)):
		case run.Result == api.CanaryRun_RESULT_PASSED && run.LongBakeMs < longMs && run.LongBakeMs == br.probeBakeMs():
		case run.Result == api.CanaryRun_RESULT_PASSED:
			s.PassedRegions, s.PassedMs = append(s.PassedRegions, run.Regions...), run.Ended.FleetMs
			if s.FirstPassedMs = cmp.Or(s.FirstPassedMs, s.PassedMs); len(s.Failures) > 0 {
				s.Failures, clearedMs = nil, s.PassedMs
			}
		case run.Result == api.CanaryRun_RESULT_FAILED && !s.Succeeded && run.Ended.FleetMs > since && !br.excused(run):
			s.Failures = append(s.Failures, run)
		case run.Control:
			continue
		case run.Result == api.CanaryRun_RESULT_CANCELLED && !run.ControlFails && !run.Superseded:
			s.Cancelled++
		}
		s.Last = run
	}
	for _, round := range br.CanaryRounds {
		if run := round.Sides[0].Run; run.Build == build && run.Commit != "" && !run.Control {
			s.Running = run
		}
	}
	return s, clearedMs
}

// excused reports whether a failed run says nothing about its release. An incident explains a start that was tried during it, but
// not the failure of a program that was still well when it ended.
func (br *Branch) excused(run *api.CanaryRun) bool {
	from := run.Ended
	if run.FailedAtStart {
		from = run.Opened
	}
	return run.HadPassed || lists.Includes(br.DoubtedHosts, run.FailedOn) ||
		br.pastIncidentExplains(api.Incident_KIND_PROGRAMS, from.FleetMs, run.Ended.FleetMs)
}

// setCanaryRuns replaces the list of ended runs, and its index.
func (br Editor) setCanaryRuns(runs []*api.CanaryRun) {
	br.CanaryRuns = runs[max(0, len(runs)-keptCanaryRuns):]
	br.indexCanaryRuns()
}

func (br Editor) indexCanaryRuns() {
	br.runsOf = make(map[string][]*api.CanaryRun, len(br.CanaryRuns))
	for _, run := range br.CanaryRuns {
		br.runsOf[run.Build] = append(br.runsOf[run.Build], run)
	}
}

// forgetCanaryRuns lets a build be tried afresh.
func (br Editor) forgetCanaryRuns(build string) {
	br.setCanaryRuns(slices.DeleteFunc(slices.Clone(br.CanaryRuns), func(run *api.CanaryRun) bool { return run.Build == build }))
}
