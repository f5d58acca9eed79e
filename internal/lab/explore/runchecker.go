package explore

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// What a chain counts of its migration.
const (
	SingleRuns      = "single runs"
	UnknownOutcomes = "single runs with an unknown outcome"
	SkippedRuns     = "orders to skip a single run"
	RepeatedBuilds  = "commits that brought back the bytes of an earlier run"
)

// A runChecker holds a chain's migration to its promise, "once": no build starts twice and no commit goes without its run, unless a
// person has said so.
type runChecker struct {
	c *chain
	// runs has the starts of the migration, by build, and resolved what a person has said of each rollout's.
	runs     map[string][]*singleRun
	resolved map[string]api.SingleRun_Result
	// calledDone has the builds that a person has said are done, and skipped the commits that one has passed over.
	calledDone map[string]bool
	skipped    map[*commit]bool
	// wasLive has the commits of all successes. A force push can go back to one, which must not run again.
	wasLive map[string]bool
	// had is what the last success had.
	had []*commit
}

type singleRun struct {
	rollout string
	done    bool
}

func newRunChecker(c *chain) *runChecker {
	return &runChecker{
		c: c, runs: map[string][]*singleRun{}, resolved: map[string]api.SingleRun_Result{}, calledDone: map[string]bool{}, skipped: map[*commit]bool{},
		wasLive: map[string]bool{},
	}
}

func (k *runChecker) isDone(build string) bool {
	return k.calledDone[build] || slices.ContainsFunc(k.runs[build], func(r *singleRun) bool { return r.done })
}

func (k *runChecker) committed(svc *state.Service, cmd *api.Command) {
	switch kind := cmd.Kind.(type) {
	case *api.Command_Succeed:
		k.checkSuccess(svc.Latest())
	case *api.Command_PermitRun:
		if k.c.storming && k.c.chance(0.4) {
			k.c.strikeSoon(k.c.hostNamed[svc.SingleRun.Host])
		}
	case *api.Command_Fail:
		exitedWell := func(r *singleRun) bool { return r.rollout == kind.Fail.Rollout && r.done }
		if cause := kind.Fail.Cause; cause == api.Cause_CAUSE_RUN_UNKNOWN && svc.SingleRun.Repeats {
			k.c.counts[RepeatedBuilds]++
		} else if cause == api.Cause_CAUSE_RUN_UNKNOWN {
			k.c.counts[UnknownOutcomes]++
		} else if cause == api.Cause_CAUSE_RUN_FAILED && slices.ContainsFunc(k.runs[svc.SingleRun.Build], exitedWell) {
			k.c.violate("once", "the run of rollout %s exited with 0, and is said to have failed", kind.Fail.Rollout)
		}
	case *api.Command_Resolve:
		k.noteResolve(svc, kind.Resolve)
	}
}

func (k *runChecker) noteResolve(svc *state.Service, order *api.ResolveRequest) {
	through := order.Through
	if order.Run != "" {
		k.resolved[order.Run], through = order.Result, svc.SingleRun.Commit
		k.calledDone[svc.SingleRun.Build] = order.Result == api.SingleRun_RESULT_DONE
	}
	if order.Run != "" && svc.SingleRun.Repeats && order.Result == api.SingleRun_RESULT_TO_RETRY {
		for _, earlier := range k.runs[svc.SingleRun.Build] {
			k.resolved[earlier.rollout] = order.Result
		}
	}
	if order.Result == api.SingleRun_RESULT_SKIPPED {
		k.c.counts[SkippedRuns]++
		k.skipped[k.c.source.commits[through]] = true
	}
}

// checkSuccess demands that the build has run, and that so has the own tree of every other commit that it makes live.
func (k *runChecker) checkSuccess(r *api.Rollout) {
	if !k.isDone(r.Release.Build) {
		k.c.violate("once", "rollout %s has succeeded, and its migration has never exited with 0", r.Id)
	}
	ranNow := slices.ContainsFunc(k.runs[r.Release.Build], func(run *singleRun) bool { return run.rollout == r.Id })
	if r.Previous != nil && r.Previous.Build != r.Release.Build && !ranNow && !k.calledDone[r.Release.Build] && !k.wasLive[r.Release.Commit] {
		k.c.violate("once", "rollout %s has succeeded without a run, although another build has run since its own", r.Id)
	}
	has := k.c.source.buildOf[r.Release.Build].changes
	for _, change := range without(has, k.had) {
		isFirst := r.Previous == nil // It stands for the branch's history.
		if change.id != r.Release.Commit && !isFirst && !k.skipped[change] && !k.hasHadItsRun(change) {
			k.c.violate("once", "rollout %s makes %s live, whose migration has not run and has not been skipped", r.Id, change.id)
		}
	}
	k.had, k.wasLive[r.Release.Commit] = has, true
}

// hasHadItsRun reports whether a build is done whose newest change is this one.
func (k *runChecker) hasHadItsRun(change *commit) bool {
	return slices.ContainsFunc(k.c.source.builds, func(b *build) bool { return b.lastChange() == change && k.isDone(b.id) })
}

func (k *runChecker) programChanging(e world.ProgramEvent) {
	release := e.Program.Release
	runs := k.runs[release.Build]
	switch e.Change {
	case world.IsDone:
		runs[slices.IndexFunc(runs, func(r *singleRun) bool { return r.rollout == release.Rollout })].done = true
	case world.Starts:
		for _, earlier := range runs {
			if earlier.rollout == release.Rollout || k.resolved[earlier.rollout] != api.SingleRun_RESULT_TO_RETRY {
				k.c.violate("once", "%s starts the migration %s, which rollout %s has started before", e.Host.Name, fleet.Short(release.Build), earlier.rollout)
			}
		}
		k.runs[release.Build] = append(runs, &singleRun{rollout: release.Rollout})
		k.c.counts[SingleRuns]++
	}
}
