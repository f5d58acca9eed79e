package branch

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file keeps the record of probes. judge/probes.go says what they are for.

const (
	// leastProbeGroups is how many groups of canaries a service needs for probes.
	leastProbeGroups = 3
	// probeBakes is the length of a probe's run, so that it also catches what would fail only a second wave.
	probeBakes = 2
	// If manyFailures probes fail in a row on canaries, or fail to build within nearbyCommits of one, something else may be broken.
	manyFailures, nearbyCommits = 3, 8
	// maxExcused is how often that may be the excuse for one probe.
	maxExcused = 2
	// maxProbeMembers bounds what git may add to a probe.
	maxProbeMembers = 50
)

func (br *Branch) mayProbe() bool {
	return len(br.CanaryGroups) >= leastProbeGroups && fleet.HoldsCommits(br.Spec.Source) && br.hosts.Stable() != nil && br.FrozenBecause == ""
}

func (br *Branch) probeBakeMs() int64 {
	return max(br.Spec.Policy.GetBakeMs(), min(probeBakes*br.Spec.Policy.GetBakeMs(), br.longestBakeMs()))
}

// ProbeRunTime returns how long the latest probe that passed has kept its canaries, or else the length of its bake.
func (br *Branch) ProbeRunTime() time.Duration {
	for _, run := range slices.Backward(br.CanaryRuns) {
		if run.Probe && run.Result == api.CanaryRun_RESULT_PASSED {
			return fleet.Millis(run.Ended.FleetMs - run.Started.FleetMs)
		}
	}
	return fleet.Millis(br.probeBakeMs())
}

// findUnproven says which commits have yet to pass. Where builds are slow, only a long run counts.
func (br *Branch) findUnproven(b *judge.Branch) judge.Unproven {
	anyLength := !b.Slow || br.probeBakeMs() == 0
	passed := func(run *api.CanaryRun) bool {
		return run.Result == api.CanaryRun_RESULT_PASSED && run.Settings == br.nextDigest && (anyLength || run.LongBakeMs > 0)
	}
	return judge.FindUnproven(b.Commits, b.Live, func(build string) bool { return slices.ContainsFunc(br.runsOf[build], passed) })
}

// probeEvidence is evidence for a commit's probe. It reports false if that can show nothing.
func (br *Branch) probeEvidence(c *api.Commit) (e judge.Evidence, stands bool) {
	switch r := c.Probe; {
	case r.Conflicts || !br.baseStands(c):
		return e, false
	case r.Failure != "":
		explained := br.pastIncidentExplains(api.Incident_KIND_BUILDS, r.Ended.FleetMs-r.TookMs, r.Ended.FleetMs)
		return judge.Evidence{Status: judge.BuildFailed, BuildFailures: []*api.BuildResult{r}}, !explained
	}
	isGone := len(br.Build(c.Probe.Build).GetStores()) == 0 || br.Barred(c.Probe.Build) != nil
	switch e.Canaries = br.standing(c.Probe.Build, br.nextDigest); {
	case len(e.Canaries.Failures) > 1 || len(e.Canaries.Failures) == 1 && (isGone || !br.failedAmongMany(e.Canaries.Failures[0])):
		e.Status = judge.Failed
	case e.Canaries.PassedIn():
		e.Status = judge.Passed
	case isGone:
		return judge.Evidence{}, false
	default:
		e.Status = judge.Untried
	}
	return e, true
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

// treeOn returns the tree that has a commit and some others on an earlier position, which lacks some commits itself.
func (br *Branch) treeOn(c *api.Commit, with []string, baseSeq uint64, without []string) *api.Tree {
	tree := &api.Tree{Commit: c.Id}
	for _, other := range br.Commits {
		lacked := (other.Seq > baseSeq || slices.Contains(without, other.Id)) && !slices.Contains(with, other.Id)
		if other.Seq < c.Seq && !other.Dropped && !other.Ignored && lacked {
			tree.Without = append(tree.Without, other.Id)
		}
	}
	return tree
}

// describeProbe turns the claim on a commit into one on its probe.
func (br *Branch) describeProbe(claim *api.ClaimCommitResponse, job judge.Job) {
	var with []string
	for seq := job.ProbeFrom; seq <= job.Seq; seq++ {
		if e := br.line.Entry(br.Commit(seq)); e != nil && e.NeedsProbe {
			with = append(append(with, e.Id), br.described.ProbeNeeds(e.Commit)...)
		}
	}
	claim.Tree = br.treeOn(claim.Commit, with, br.ShippedSeq, br.hosts.Stable().Without)
}

// manyProbesFailToBuild reports whether so many of the commits around one have just failed that the cause is probably not in the commits.
// To repeat a probe then takes half of the builders that its round would, and leaves the line as it is.
func (br *Branch) manyProbesFailToBuild(c *api.Commit, sinceMs int64) bool {
	failed := 0
	for seq := c.Seq - min(c.Seq, nearbyCommits); seq <= c.Seq+nearbyCommits; seq++ {
		excused, probe := br.Commit(seq).GetProbeExcused(), br.Commit(seq).GetProbe()
		if lists.At(excused, len(excused)-1).GetFleetMs() > max(0, sinceMs) || probe.GetFailure() != "" && probe.Ended.FleetMs > sinceMs {
			failed++
		}
	}
	return failed >= manyFailures
}

// failedAmongMany reports whether many other probes have failed on canaries within half a bake of one. Such a probe runs once more,
// unless its build has been given up meanwhile.
func (br *Branch) failedAmongMany(failure *api.CanaryRun) bool {
	others, within := 0, br.Spec.Policy.GetBakeMs()/2
	for _, run := range slices.Backward(br.CanaryRuns) {
		if run.Ended.FleetMs < failure.Ended.FleetMs-within {
			break
		} else if run.Probe && run.Result == api.CanaryRun_RESULT_FAILED && run != failure && run.Ended.FleetMs <= failure.Ended.FleetMs+within {
			others++
		}
	}
	return others >= manyFailures
}

// ManyRunsHaveFailed reports whether so many probes have failed on canaries since the last pass that there may be an incident.
// Probes and their rounds have no control that has passed before, so only a run of the stable release can tell.
func (br *Branch) ManyRunsHaveFailed() bool {
	failed := 0
	for _, run := range slices.Backward(br.CanaryRuns) {
		if run.Commit == "" || run.Result == api.CanaryRun_RESULT_PASSED || failed == manyFailures {
			break
		} else if run.Probe && run.Result == api.CanaryRun_RESULT_FAILED {
			failed++
		}
	}
	return failed == manyFailures
}

// finishProbe records a probe's build. If git could not make its tree, the next try also has the commits that could not be taken out.
func (br *Branch) finishProbe(c *api.Commit, builder string, done *api.FinishCommitRequest, now *api.Stamp) {
	lacked := map[string]bool{}
	for _, id := range done.Without {
		lacked[id] = true
	}
	needs := slices.DeleteFunc(slices.Clone(done.ConflictsWith), func(id string) bool { return !lacked[id] || slices.Contains(c.ProbeNeeds, id) })
	if done.Conflicts && len(needs) > 0 && len(c.ProbeNeeds)+len(needs) <= maxProbeMembers {
		c.ProbeNeeds = slices.Concat(c.ProbeNeeds, needs)
		return
	}
	if done.Failure != "" && len(c.ProbeExcused) < maxExcused && br.manyProbesFailToBuild(c, now.FleetMs-done.TookMs/4) {
		c.ProbeExcused = append(slices.Clip(c.ProbeExcused), now)
		return
	}

	// The base is the newest commit of the tree that has shipped. Only those before it need be listed as lacking.
	c.ProbeWith, c.ProbeBaseSeq = nil, c.Seq-1
	for ; br.Commit(c.ProbeBaseSeq) != nil; c.ProbeBaseSeq-- {
		other := br.Commit(c.ProbeBaseSeq)
		if other.Dropped || other.Ignored || lacked[other.Id] {
			delete(lacked, other.Id)
		} else if other.Seq > br.ShippedSeq {
			c.ProbeWith = slices.Insert(c.ProbeWith, 0, other.Id)
		} else {
			break
		}
	}
	c.Probe = &api.BuildResult{
		Without: slices.DeleteFunc(slices.Clone(done.Without), func(id string) bool { return !lacked[id] }),
		Builder: builder, Ended: now, TookMs: done.TookMs, Build: done.Build, Failure: fleet.Clip(done.Failure, maxSubjectBytes), Conflicts: done.Conflicts,
		Overdue: done.Overdue,
	}
}
