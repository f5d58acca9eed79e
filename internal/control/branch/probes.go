package branch

import (
	"math"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file keeps the record of probes. judge/probes.go says what they are for.

// A commit has a probe if builds take slowBuild or longer, busyCommits have come in the time of one, and there are leastProbeGroups of canaries.
const (
	slowBuild        = 2 * time.Minute
	busyCommits      = 24
	leastProbeGroups = 4
	// probeBakes is the length of a probe's run. No train waits for it, so it can also catch what would fail only a second wave.
	probeBakes = 2
	// maxProbeReach is the most commits that a builder takes out for one.
	maxProbeReach = 400
	// timedBuilds is how many of the latest builds say how long one takes.
	timedBuilds = 9
)

// UsualBuildTime returns the median time of the latest builds, or zero if there has been none.
func (br *Branch) UsualBuildTime() time.Duration { return br.usualBuildTime }

func (br *Branch) timeBuilds() time.Duration {
	var tookMs []int64
	for _, c := range slices.Backward(br.Commits) {
		for _, r := range c.Results {
			if r.Build != "" {
				tookMs = append(tookMs, r.TookMs)
			}
		}
		if len(tookMs) >= timedBuilds {
			break
		}
	}
	if slices.Sort(tookMs); len(tookMs) == 0 {
		return 0
	}
	return fleet.Millis(tookMs[len(tookMs)/2])
}

func (br *Branch) mayProbe() bool {
	return br.usualBuildTime >= slowBuild && len(br.CanaryGroups) >= leastProbeGroups && fleet.HoldsCommits(br.Spec.Source) &&
		br.hosts.Stable() != nil && br.FrozenBecause == ""
}

// probeEvidence is evidence for a commit's probe. It reports false if there is to be none, or if none can show anything.
func (br *Branch) probeEvidence(c *api.Commit) (e judge.Evidence, wanted bool) {
	switch r := c.Probe; {
	case r == nil:
		return e, c.Seq <= br.ShippedSeq+maxProbeReach && br.cameInARush(c)
	case r.Conflicts || !br.baseStands(c):
		return e, false
	case r.Failure != "":
		return judge.Evidence{Status: judge.BuildFailed}, true
	}
	switch e.Canaries = br.standing(c.Probe.Build, br.nextDigest); {
	case len(e.Canaries.Failures) > 0:
		e.Status = judge.Failed
	case e.Canaries.PassedIn():
		e.Status = judge.Passed
	case br.Build(c.Probe.Build) == nil || br.Barred(c.Probe.Build) != nil:
		return judge.Evidence{}, false
	default:
		e.Status = judge.Untried
	}
	return e, true
}

// cameInARush reports whether busyCommits of the service's own came in the time of one build before a commit.
func (br *Branch) cameInARush(c *api.Commit) bool {
	count := 0
	for earlier := br.Commit(c.Seq - 1); earlier != nil && count < busyCommits; earlier = br.Commit(earlier.Seq - 1) {
		if fleet.Millis(c.Seen.FleetMs-earlier.Seen.FleetMs) >= br.usualBuildTime {
			break
		} else if !earlier.Ignored && !earlier.Dropped {
			count++
		}
	}
	return count == busyCommits
}

// baseStands reports whether nothing has since been rolled back, left out or reverted of the release on which a commit's probe was built.
func (br *Branch) baseStands(c *api.Commit) bool {
	if c.ProbeBaseSeq < br.FloorSeq || c.ProbeBaseSeq > br.ShippedSeq {
		return false
	}
	mayBeInBase := func(id string) bool {
		return br.CommitByID(id).GetSeq() <= c.ProbeBaseSeq && !slices.Contains(c.Probe.Without, id)
	}
	for seq := c.ProbeBaseSeq + 1; seq <= br.ShippedSeq; seq++ {
		if slices.ContainsFunc(br.Commit(seq).GetReverts(), mayBeInBase) {
			return false
		}
	}
	return !slices.ContainsFunc(br.hosts.Stable().Without, mayBeInBase)
}

// treeOn returns the tree that has a commit alone on an earlier position, less some commits.
func (br *Branch) treeOn(c *api.Commit, baseSeq uint64, without []string) *api.Tree {
	tree := &api.Tree{Commit: c.Id}
	for _, other := range br.Commits {
		if other.Seq < c.Seq && !other.Dropped && !other.Ignored && (other.Seq > baseSeq || slices.Contains(without, other.Id)) {
			tree.Without = append(tree.Without, other.Id)
		}
	}
	return tree
}

// describeProbe turns the claim on a commit into one on its probe.
func (br *Branch) describeProbe(claim *api.ClaimCommitResponse) {
	claim.Tree = br.treeOn(claim.Commit, br.ShippedSeq, br.hosts.Stable().Without)
	claim.Commit.Rebuilds = math.MaxUint32 - 1 // Its upload must not pass for an attempt at the commit's own tree.
}

func (br *Branch) finishProbe(c *api.Commit, builder string, done *api.FinishCommitRequest, now *api.Stamp) {
	without, base := done.Without, c.Seq-1
	for ; base > 0 && br.Commit(base) != nil; base-- {
		if other := br.Commit(base); len(without) > 0 && other.Id == without[len(without)-1] {
			without = without[:len(without)-1]
		} else if !other.Dropped && !other.Ignored {
			break
		}
	}
	c.ProbeBaseSeq, c.Probe = base, &api.BuildResult{
		Without: slices.Clone(without), Builder: builder, Ended: now, TookMs: done.TookMs, Build: done.Build,
		Failure: fleet.Clip(done.Failure, maxSubjectBytes), Conflicts: done.Conflicts,
	}
}
