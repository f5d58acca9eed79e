package state

import (
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file says what the canaries have shown about each build, and names the culprits that follow from it.

// CanaryResults sums up the canary runs of one build under the service's present settings.
type CanaryResults struct {
	// Running is the run that has not ended, or nil.
	Running *api.CanaryRun
	// Ended are the other runs, oldest first.
	Ended []*api.CanaryRun
	// succeeded means that the whole fleet has run the release, which is worth a pass in every region.
	succeeded bool
}

// CanaryResults returns what the canaries have shown about a build. Commits that have the same build share it.
func (svc *Service) CanaryResults(build string) (results CanaryResults) {
	settings := svc.settingsDigest()
	for _, run := range svc.canaryRuns[build] {
		if run.Settings == settings {
			results.Ended = append(results.Ended, run)
		}
	}
	for _, g := range svc.CanaryGroups {
		if g.Run != nil && g.Run.Build == build {
			results.Running = g.Run
		}
	}
	results.succeeded = slices.ContainsFunc(svc.Good, func(good *api.Release) bool {
		return good.Build == build && good.Id == fleet.ReleaseID(build, svc.canarySettings())
	})
	return results
}

// Failure returns the run that failed, or nil.
func (r CanaryResults) Failure() *api.CanaryRun {
	for _, run := range r.Ended {
		if run.Result == api.CanaryRun_RESULT_FAILED && !r.succeeded {
			return run
		}
	}
	return nil
}

// PassedIn reports whether the build has passed in a region, and has failed nowhere. An empty region means any.
func (r CanaryResults) PassedIn(region string) bool {
	passed := slices.ContainsFunc(r.Ended, func(run *api.CanaryRun) bool {
		return run.Result == api.CanaryRun_RESULT_PASSED && (region == "" || slices.Contains(run.Regions, region))
	})
	return r.succeeded || passed && r.Failure() == nil
}

// FailedOn returns the hosts that have proved a failure of the build.
func (r CanaryResults) FailedOn() []string {
	for _, run := range slices.Backward(r.Ended) {
		if len(run.FailedOn) > 0 {
			return run.FailedOn
		}
	}
	return nil
}

// ConfinedTo returns the region of a failed run's hosts if they are all in one, and is otherwise empty. Such a fault may
// show only there, so a pass elsewhere says nothing about it.
func ConfinedTo(failure *api.CanaryRun) string {
	if len(failure.Regions) == 1 {
		return failure.Regions[0]
	}
	return ""
}

// settingsDigest names the settings that canaries run.
func (svc *Service) settingsDigest() string {
	if run := svc.canarySettings(); svc.digested != run {
		svc.digested, svc.digest = run, fleet.ReleaseID("", run)
	}
	return svc.digest
}

// setCanaryRuns replaces the list of ended runs, and its index.
func (svc *Service) setCanaryRuns(runs []*api.CanaryRun) {
	svc.CanaryRuns = runs[max(0, len(runs)-keptCanaryRuns):]
	svc.canaryRuns = make(map[string][]*api.CanaryRun, len(runs))
	for _, run := range svc.CanaryRuns {
		svc.canaryRuns[run.Build] = append(svc.canaryRuns[run.Build], run)
	}
}

// forgetCanaryRuns lets a build be tried afresh.
func (svc *Service) forgetCanaryRuns(build string) {
	svc.setCanaryRuns(slices.DeleteFunc(slices.Clone(svc.CanaryRuns), func(run *api.CanaryRun) bool { return run.Build == build }))
}

// CanaryWindow returns the commits that canaries may be asked to try, oldest first. Some have shipped as part of a later
// build: a fault that was fixed before its turn came still has a culprit.
func (svc *Service) CanaryWindow() []*api.Commit {
	size := min(len(svc.Queue()), keptQueuedBuilds) + keptShippedForCanaries
	return svc.Commits[max(0, len(svc.Commits)-size):]
}

// Parent returns the commit whose build has all that this commit's build has, except its own change. It may be nil.
func (svc *Service) Parent(c *api.Commit) *api.Commit {
	parent := svc.neighbour(c, -1)
	for parent != nil && slices.Contains(c.Without, parent.Id) {
		parent = svc.neighbour(parent, -1)
	}
	return parent
}

// reviewCanaryResults shows each recent commit its latest run, and blames those that failed where their parent passed.
func (svc *Service) reviewCanaryResults() {
	if len(svc.CanaryRuns)+len(svc.CanaryGroups) == 0 {
		return
	}
	for _, c := range svc.CanaryWindow() {
		results := svc.CanaryResults(buildOf(c))
		c.Canary = results.Running
		if ended := svc.canaryRuns[buildOf(c)]; c.Canary == nil && len(ended) > 0 {
			c.Canary = ended[len(ended)-1]
		}
		failure := results.Failure()
		if failure == nil || Skipped(c) || c.Build == "" || c.CulpritBecause != "" {
			continue
		}
		parent := svc.Parent(c)
		if did := svc.CanaryResults(parent.GetBuild()).didBetter(failure); did != "" {
			svc.blame(c, fmt.Sprintf("its parent %s %s, and %s", fleet.Short(parent.Id), did, failure.Reason), failure.FailedOn)
		}
	}
}

// didBetter says how the build has passed the test that another failed, or is empty if it has not. A program that cannot
// even start is known to be worse than one that can, without waiting for the rest of that one's bake.
func (r CanaryResults) didBetter(failure *api.CanaryRun) string {
	region := ConfinedTo(failure)
	if r.PassedIn(region) {
		return "passed"
	}
	started := r.Running.GetStartedIn()
	if failure.FailedAtStart && r.Running.GetSettings() == failure.Settings && len(started) > 0 &&
		(region == "" || slices.Contains(started, region)) {
		return "starts"
	}
	return ""
}

// blame names a culprit. provedBy are the hosts or builders that proved its failure.
func (svc *Service) blame(c *api.Commit, because string, provedBy []string) {
	if c.CulpritBecause == "" {
		c.CulpritBecause, c.CulpritProvedBy = because, slices.Clone(provedBy)
		svc.announce(fmt.Sprintf("%s-blamed-%d", fleet.Short(c.Id), svc.ChangedIndex), &api.Notice{Type: "commit.blamed", Commit: c.Id})
	}
}

// Suspects returns the recent commits among which a fault must have begun, oldest first: each that has failed and has not been
// blamed, and those between it and the last commit that passed the same test.
func (svc *Service) Suspects() (suspects []*api.Commit) {
	// The commits since the last that built and the last that passed the canaries, unless one of them has failed.
	var sinceBuilt, sincePassed suspicion
	for _, c := range svc.CanaryWindow() {
		if Skipped(c) {
			continue
		}
		result := c.Canary.GetResult()
		suspects = append(suspects, sinceBuilt.next(c, c.Build != "", len(c.FailedOn) > 0)...)
		suspects = append(suspects, sincePassed.next(c, result == api.CanaryRun_RESULT_PASSED, result == api.CanaryRun_RESULT_FAILED)...)
	}
	return suspects
}

// HiddenByCulprits returns the reverts that the canaries have yet to pass, and then the commits that are being built again
// without the culprits, oldest first. Any of those may be a second culprit. Once a later commit has passed, none is.
func (svc *Service) HiddenByCulprits() []*api.Commit {
	var reverts, hidden []*api.Commit
	for _, c := range svc.Queue() {
		switch {
		case Skipped(c):
		case c.Canary.GetResult() == api.CanaryRun_RESULT_PASSED:
			reverts, hidden = nil, nil
		case len(c.Without) > 0:
			hidden = append(hidden, c)
		case len(c.Reverts) > 0:
			reverts = append(reverts, c)
		}
	}
	return append(reverts, hidden...)
}

// A suspicion follows the results of one test along the branch.
type suspicion struct {
	// commits begins with the last commit that passed, and goes on with those that have no result yet.
	commits []*api.Commit
	// failed means that a later commit has failed, so that further failures show nothing new.
	failed bool
}

// next takes the next commit's result, and returns the commits that it puts under suspicion.
func (s *suspicion) next(c *api.Commit, passed, failed bool) []*api.Commit {
	if passed {
		*s = suspicion{}
	}
	if s.failed {
		return nil
	}
	s.commits, s.failed = append(s.commits, c), failed
	if !failed || c.CulpritBecause != "" {
		return nil
	}
	return s.commits
}

// buildsForCanaries returns the builds that canaries run or may yet have to run.
func (svc *Service) buildsForCanaries() (builds []string) {
	if len(svc.CanaryGroups) == 0 {
		return nil
	}
	for _, g := range svc.CanaryGroups {
		builds = append(builds, g.Run.GetBuild(), g.Base, g.LastBuild)
	}
	for _, c := range svc.CanaryWindow() {
		result := c.Canary.GetResult()
		if result != api.CanaryRun_RESULT_PASSED && result != api.CanaryRun_RESULT_FAILED && !Skipped(c) && c.Build != "" {
			builds = append(builds, c.Build, svc.Parent(c).GetBuild())
		}
	}
	for _, c := range svc.Suspects() {
		builds = append(builds, c.Build)
	}
	return builds
}

// neverShips reports whether the canaries are done with a commit's build, and the train will not take it.
func (svc *Service) neverShips(c *api.Commit) bool {
	return svc.Barred(c.Build).GetByCanaries() || len(c.Without) > 0 && c.Canary.GetResult() == api.CanaryRun_RESULT_PASSED
}
