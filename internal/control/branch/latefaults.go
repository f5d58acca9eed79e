package branch

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A fault that outlasts a bake passes the canaries, and fails one rollout after another. So once a rollout has failed on hosts that
// had been through a bake, a tree that may have its fault must pass a long run. The usual search and trial follow. See journal/thirty-minutes.md.

// maxLongBakes limits a long bake, in ordinary ones. A rollout may have been paused, or slow for other reasons.
const maxLongBakes = 8

const (
	// fixWithin is what a fix may spend in its build and in bakes. The rest of the promised 30 minutes is for fetches and starts.
	fixWithin = 25 * time.Minute
	// longRunsBeforeAFix counts its own, and those of the search that it may have to wait for.
	longRunsBeforeAFix = 3
)

// longestBakeMs is the most that a long bake may last. If that is no more than the usual one, there are none.
func (br *Branch) longestBakeMs() int64 {
	usual := br.Spec.Policy.GetBakeMs()
	left := (fixWithin - br.usualBuildTime).Milliseconds() - usual*int64(len(br.Spec.Policy.GetWavesPercent()))
	return min(maxLongBakes*usual, left/longRunsBeforeAFix)
}

// A lateFault is one that has failed the rollout of a tree within bakeMs. The zero value stands for none.
type lateFault struct {
	upToSeq uint64
	without []string
	bakeMs  int64
}

// findLateFault returns the latest such fault that no release has got past yet.
func (br *Branch) findLateFault() (fault lateFault) {
	if !fleet.HoldsCommits(br.Spec.Source) || !br.HasCanaries() {
		return fault
	}
	usual := br.Spec.Policy.GetBakeMs()
	for _, r := range br.Rollouts {
		if r.ToSeq <= br.ShippedSeq || r.StageIndex > 0 || len(r.Waves) < 2 || r.Waves[0].Reached == nil || r.FailedWithinAWave ||
			r.Ending.GetCause() != api.Cause_CAUSE_VERDICT || br.Barred(r.Release.Build) == nil || br.Commit(r.ToSeq).GetDropped() {
			continue
		}
		if took := min(r.Ending.Ended.FleetMs-r.Waves[0].Reached.FleetMs, br.longestBakeMs()); took > usual {
			fault = lateFault{r.ToSeq, r.Release.Without, max(fault.bakeMs, took)}
		}
	}
	return fault
}

// longBakeOf returns the bake of a tree that may have a late fault, or zero. One that lacks the fault's suspect leaves that to the control
// of the suspect's round.
func (br *Branch) longBakeOf(c *api.Commit, without []string) (ms int64) {
	if c.ShippedIn != "" {
		return 0
	}
	if br.lateFault.bakeMs > 0 && !slices.ContainsFunc(without, func(id string) bool {
		lacked := br.CommitByID(id)
		return lacked.GetTrial().GetLongBakeMs() > 0 && lacked.Seq <= br.lateFault.upToSeq && !slices.Contains(br.lateFault.without, id)
	}) {
		ms = br.lateFault.bakeMs
	}
	// Where builds are slow, a fault that fails a wave costs far more than a second bake. So each commit must last through that once.
	lacked := func(other *api.Commit) bool { return slices.Contains(without, other.Id) }
	for _, unproven := range br.described.Unproven.ByRun {
		if !br.described.Slow || !br.described.HasCanaries || unproven.Seq > c.Seq {
			break
		} else if !lacked(unproven) {
			return max(ms, br.probeBakeMs())
		}
	}
	return ms
}

// LongBakeFor returns how long a canary run must bake, or zero if the service's bake will do.
func (br *Branch) LongBakeFor(run *api.CanaryRun) (ms int64) {
	if round := judge.OpenRound(br.CommitByID(run.Trial).GetTrial(), run.Round); round != nil {
		for _, e := range br.line { // A pass would free all of these.
			if e.Id == run.Trial || judge.Joined(round, e) {
				ms = max(ms, e.Trial.GetLongBakeMs())
			}
		}
	} else if c := br.CommitByID(run.Commit); run.Probe {
		ms = br.probeBakeMs()
	} else if c != nil {
		ms = max(br.longBakeOf(c, c.Without), br.standing(run.Build, run.Settings).LongBakeMs())
	}
	if ms <= 0 {
		return 0
	}
	return max(ms, br.Spec.Policy.BakeMs)
}

// hasPassedTestOf reports whether a build has passed where a run has failed. An ordinary pass says nothing of what shows later.
func (br *Branch) hasPassedTestOf(failed *api.CanaryRun, build string) bool {
	var longMs int64
	if judge.FailedLate(failed) {
		longMs = failed.LongBakeMs
	}
	standing, _ := br.standingSince(build, failed.Settings, 0, longMs)
	return standing.PassedIn(failed.Regions...)
}
