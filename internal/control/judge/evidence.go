package judge

import (
	"slices"
	"sort"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// A Branch is all that the judge is told about one service.
type Branch struct {
	// Commits are those that have yet to ship and the last few that have, oldest first. None is dropped or ignored.
	Commits []*api.Commit
	// Remembered are all that have not been forgotten, oldest first. There are gaps where ignored commits have been.
	Remembered []*api.Commit
	// Of all that are remembered and on the branch, Reverted are those with a revert, and IgnoredDependants the ignored ones with a Depends-On.
	Reverted, IgnoredDependants []*api.Commit
	// Reverts are those that revert anything.
	Reverts []*api.Commit
	// ShippedSeq is the position of the stable release, and Floor is the oldest position that may ship after a rollback.
	ShippedSeq, Floor uint64
	// ThawedSeq is the newest commit at the last thaw. Nothing was tried while the service was frozen.
	ThawedSeq uint64
	// Settings is a digest of the settings that the next build will run under.
	Settings string

	// MayHold means that trains may leave commits out, and MayRevert that culprits are to be reverted.
	MayHold, MayRevert bool
	RevertAfter        time.Duration
	HasCanaries        bool
	// ProposesIfOutrun means that a revert onto a tip that has not been tried is only proposed.
	ProposesIfOutrun bool
	// BuiltElsewhere means that a team's own CI makes the builds, so none can be asked for.
	BuiltElsewhere bool
	// NoCommitIsLive means that the stable release names no commit, or that there is none.
	NoCommitIsLive bool
	// Outage means that programs which have passed before are failing, so that a failure says nothing about a commit.
	Outage bool

	// Evidence sums up what is known of a commit's tree without some earlier commits. It ignores the failures that ended at or before
	// a fleet time.
	Evidence func(c *api.Commit, without []string, sinceMs int64) Evidence
	// Probe returns what a commit's probe has shown, or false if it can show nothing. It is nil if the service can have no probes.
	Probe func(*api.Commit) (Evidence, bool)
	// Slow means that builds are, Crowded that many commits have come in the time of one, and Probing that new ones get probes for that reason.
	Slow, Crowded, Probing bool
	Unproven               Unproven
	// BuildTakes is the usual time of a build, and MayHear means that it is so long that reverts get hearings.
	BuildTakes time.Duration
	MayHear    bool
	// Live reports whether the stable or the rolling release has a commit.
	Live func(*api.Commit) bool
	// IsBarred reports whether a build is.
	IsBarred func(build string) bool
	// Find returns any commit that is remembered, or nil.
	Find func(id string) *api.Commit
	// Before returns the id of the position just before a commit, which may be that of an ignored one.
	Before func(*api.Commit) string
}

// rememberedBetween returns the commits after one position, up to and including another.
func (b *Branch) rememberedBetween(after, upTo uint64) []*api.Commit {
	count := func(seq uint64) int {
		return sort.Search(len(b.Remembered), func(i int) bool { return b.Remembered[i].Seq > seq })
	}
	return b.Remembered[count(min(after, upTo)):count(upTo)]
}

// A Status is how far a tree has come with builders and canaries.
type Status int

// The statuses. Without canaries, a tree that has been built stays Untried until it ships.
const (
	Unbuilt Status = iota
	// Conflicting means that git cannot take out the commits that the tree is to lack.
	Conflicting
	BuildFailed
	Untried
	Passed
	Failed
	Barred
)

// Evidence is what builders, canaries and rollouts have shown about one tree.
type Evidence struct {
	Status Status
	// Settled is the latest attempt that gave a build or a conflict, or nil.
	Settled *api.BuildResult
	// BuildFailures are those that still count, oldest first. There are none once the tree has been built.
	BuildFailures []*api.BuildResult
	// Canaries is the standing of its build, and Bar is what keeps that from shipping for good.
	Canaries Standing
	Bar      *api.Bar
	// ClearedMs is the fleet time at which a success last made up for earlier failures, or zero.
	ClearedMs int64
	// NeedsLongRun means that the tree may have a fault that has outlasted a bake, so that only the pass of a long run counts.
	NeedsLongRun bool
}

// Failing reports whether the tree has failed to build or to run.
func (e Evidence) Failing() bool { return e.Status == BuildFailed || e.Status >= Failed }

// FirstFailure returns when the first of the failures that count ended, or nil.
func (e Evidence) FirstFailure() *api.Stamp {
	switch {
	case len(e.BuildFailures) > 0:
		return e.BuildFailures[0].Ended
	case len(e.Canaries.Failures) > 0:
		return e.Canaries.Failures[0].Ended
	}
	return nil
}

// IsUnclear reports whether an attempt has failed in a way that may just as well be its builder's fault, or mere slowness.
func IsUnclear(r *api.BuildResult) bool { return r.Overdue || r.Unclear }

// FailsToBuildClearly reports whether two attempts have failed in ways that speak against the tree.
func (e Evidence) FailsToBuildClearly() bool {
	return len(slices.DeleteFunc(slices.Clone(e.BuildFailures), IsUnclear)) > 1
}

// WasOverdue reports whether any tree of the commit has been stopped for taking too long.
func (e *Entry) WasOverdue() bool {
	return e.Probe.GetOverdue() || slices.ContainsFunc(e.Results, (*api.BuildResult).GetOverdue)
}

// MaxCancelledRuns is how often one build is tried without a result, before the canaries are taken to have nothing to say about it.
const MaxCancelledRuns = 4

// A Standing is what the canaries have shown about one build under one version of the settings.
type Standing struct {
	// Running is the run that has not ended, or nil. Last is the latest that has. Neither is a control that showed nothing.
	Running, Last *api.CanaryRun
	// Failures are the failed runs that still count, oldest first.
	Failures []*api.CanaryRun
	// PassedRegions has the regions of its passes. FirstPassedMs and PassedMs are when the earliest and the latest ended, or zero.
	PassedRegions           []string
	FirstPassedMs, PassedMs int64
	// Succeeded means that a rollout of the release has, which is worth a pass in every region.
	Succeeded bool
	// Cancelled counts the runs that showed nothing, other than for an incident.
	Cancelled int
}

// PassedIn reports whether the build has passed in one of some regions, and no failure counts against it. With no regions, any will do.
func (s Standing) PassedIn(regions ...string) bool {
	there := func(region string) bool { return len(regions) == 0 || slices.Contains(regions, region) }
	return s.Succeeded || len(s.Failures) == 0 && slices.ContainsFunc(s.PassedRegions, there)
}

// FailedLate reports whether a failed run was a long one, in which the program had started well.
func FailedLate(run *api.CanaryRun) bool { return run.LongBakeMs > 0 && !run.FailedAtStart }

// LongBakeMs returns a bake that is half as long again as the late failures took, or zero if there are none.
func (s Standing) LongBakeMs() (ms int64) {
	for _, run := range s.Failures {
		if FailedLate(run) {
			ms = max(ms, (run.Ended.FleetMs-run.Opened.FleetMs)*3/2)
		}
	}
	return ms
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
