package state

import (
	"cmp"
	"math"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
)

// A fault that outlasts the canaries' bake fails one rollout after another. So after a rollout has failed late, no waiting tree counts as
// passed until it has run on canaries for as long as that took. The builds are there already, and the usual search and trial follow.
// See journal/late-faults.md.

const (
	// maxLongBakes limits a long bake, in ordinary ones. A rollout may have been paused, or slow for other reasons.
	maxLongBakes = 8
	// lateFaultRollouts is how many of the latest rollouts are looked at.
	lateFaultRollouts = 20
)

// A lateFault is one that is being looked for. The zero value stands for none.
type lateFault struct {
	// upToSeq is the position of the rollout that has failed, and bakeMs is how long a canary run must last.
	upToSeq uint64
	bakeMs  int64
	// passedBrieflyUpTo is the newest position whose tree has passed all the same.
	passedBrieflyUpTo uint64
}

func (svc *Service) findLateFault() (fault lateFault) {
	usual, fromSeq := svc.Spec.Policy.GetBakeMs(), svc.ShippedSeq
	for _, r := range svc.Rollouts[max(0, len(svc.Rollouts)-lateFaultRollouts):] {
		rejected := r.Ending.GetCause() == api.Cause_CAUSE_VERDICT && svc.Barred(r.Release.Build) != nil
		failing := r.Ending == nil && r.FailingLate != nil
		if !rejected && !failing || r.ToSeq <= svc.ShippedSeq || r.StageIndex > 0 || len(r.Waves) == 0 {
			continue
		}
		if took := min(twiceTheTimeToShow(r), maxLongBakes*usual); took > usual {
			fault.upToSeq, fault.bakeMs = max(fault.upToSeq, r.ToSeq), max(fault.bakeMs, took)
			fromSeq = min(fromSeq, r.FromSeq)
		}
	}
	if fault.upToSeq == 0 {
		return fault
	}
	fault.passedBrieflyUpTo = fault.upToSeq
	for _, run := range svc.CanaryRuns {
		if c := svc.CommitByID(run.Commit); run.Result == api.CanaryRun_RESULT_PASSED && run.Build != c.GetProbe().GetBuild() {
			fault.passedBrieflyUpTo = max(fault.passedBrieflyUpTo, c.GetSeq())
		}
	}
	// A suspect's failure tells better how long that is, also once a release has overtaken it.
	if i := slices.IndexFunc(svc.Commits, func(c *api.Commit) bool {
		onTrial := c.Trial.GetOpen() != nil || c.Trial.GetHeld() != nil
		return c.Seq > fromSeq && c.Seq <= fault.upToSeq && onTrial && c.Trial.LongBakeMs > usual
	}); i >= 0 {
		fault.bakeMs = svc.Commits[i].Trial.LongBakeMs
	}
	return fault
}

// noteFailingLate records when more hosts than half of the first wave have failed after their bake. The search begins then, since
// the verdict is as long again in coming.
func noteFailingLate(r *api.Rollout, now *api.Stamp) {
	if len(r.GetFailedLateHosts()) == 0 || r.FailingLate != nil {
		return
	}
	firstWave := float64(r.HostCount) * r.Policy.WavesPercent[0] / 100
	if failed := Hosts(r.FailedLateHosts).GetCardinality(); float64(failed) > max(1, firstWave/2) {
		r.FailingLate = now
	}
}

// twiceTheTimeToShow is in milliseconds. A verdict takes two failures on a host. If it came much later than the first failures would have
// it, those may have had another cause.
func twiceTheTimeToShow(r *api.Rollout) int64 {
	opened := r.Waves[0].Opened.FleetMs
	toFailures, toVerdict := r.FailingLate.GetFleetMs()-opened, r.Ending.GetEnded().GetFleetMs()-opened
	if r.FailingLate != nil && toVerdict <= 3*toFailures {
		return 2 * toFailures
	}
	return toVerdict
}

// outlastedUpTo returns the newest position whose tree's long run has outlasted a later tree's, which has failed. That run has yet to pass,
// but canaries are better spent on the probes after it.
func (svc *Service) outlastedUpTo() (seq uint64) {
	if svc.lateFault.upToSeq == 0 || len(svc.CanaryRuns) == 0 {
		return 0
	}
	positionOf := func(run *api.CanaryRun) uint64 {
		if c := svc.CommitByID(run.Commit); run.LongBakeMs > 0 && run.Opened != nil && run.Trial == "" && buildOf(c) == run.Build {
			return c.Seq
		}
		return 0
	}
	var failedSeq uint64
	var showsAfterMs int64
	for _, run := range svc.CanaryRuns {
		failedLate := run.Result == api.CanaryRun_RESULT_FAILED && !run.FailedAtStart
		if position := positionOf(run); failedLate && position > svc.ShippedSeq && position < cmp.Or(failedSeq, math.MaxUint64) {
			failedSeq, showsAfterMs = position, run.Ended.FleetMs-run.Opened.FleetMs
		}
	}
	// The line follows from the record alone, so this stands in for the time.
	latestMs := max(svc.CanaryRuns[len(svc.CanaryRuns)-1].Ended.FleetMs, at(svc.Commits, len(svc.Commits)-1).GetSeen().GetFleetMs())
	for _, run := range svc.CurrentCanaryRuns() {
		if position := positionOf(run); position < failedSeq && latestMs > run.Opened.GetFleetMs()+showsAfterMs*11/10 {
			seq = max(seq, position)
		}
	}
	return seq
}

func (f lateFault) bakeOfTree(c *api.Commit) int64 {
	if c.GetShippedIn() != "" {
		return 0
	}
	return f.bakeMs
}

// bakeOfProbe leaves the probes of later commits as they were, so that they go on finding other faults meanwhile.
func (f lateFault) bakeOfProbe(c *api.Commit) int64 {
	if c.Seq > f.upToSeq {
		return 0
	}
	return f.bakeMs
}

// LongBakeFor returns how long a canary run must last, or zero if the service's bake will do.
func (svc *Service) LongBakeFor(run *api.CanaryRun) (ms int64) {
	switch c := svc.CommitByID(run.Commit); {
	case run.Trial != "":
		round := svc.CommitByID(run.Trial).GetTrial().GetOpen()
		for _, e := range svc.line { // A pass would free all of these.
			if e.Id == run.Trial || round != nil && judge.Joined(round, e) {
				ms = max(ms, e.Trial.GetLongBakeMs())
			}
		}
	case c == nil:
	case c.Probe.GetBuild() == run.Build && buildOf(c) != run.Build:
		ms = svc.lateFault.bakeOfProbe(c)
	default:
		ms = svc.lateFault.bakeOfTree(c)
	}
	if ms <= svc.Spec.Policy.BakeMs {
		return 0
	}
	return ms
}

// hasPassedTestOf reports whether a build has passed where a run has failed. An ordinary pass says nothing of what shows later.
func (svc *Service) hasPassedTestOf(failed *api.CanaryRun, build string) bool {
	bakeMs := failed.LongBakeMs
	if failed.FailedAtStart {
		bakeMs = 0
	}
	standing, _ := svc.standingSince(build, failed.Settings, 0, bakeMs)
	return standing.PassedIn(failed.Regions...)
}
