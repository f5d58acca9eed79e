package buildqueue

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// When a commit is left out, every later tree is built again, and one of them may have the next fault. If they are built side by side,
// that fault costs one build's time. Gaps among them cost another for each step of a bisection. See journal/thirty-minutes.md.

// headsPerBuild is how often, in the time of one build, the head may take a builder from those trees.
const headsPerBuild = 4

// leavesCommitsOut reports whether a job is a tree that lacks commits, and that a train may be waiting for.
func leavesCommitsOut(j judge.Job) bool {
	return j.Round == nil && j.Urgency == judge.Waiting && len(j.Lacks) > 0
}

// oldestFirst turns the order of such trees round. Those after the next fault will have to be built once more in any case.
func oldestFirst(jobs []job) {
	trees := slices.DeleteFunc(slices.Clone(jobs), func(j job) bool { return !leavesCommitsOut(j.Job) })
	for i, j := range jobs {
		if leavesCommitsOut(j.Job) {
			jobs[i], trees = trees[len(trees)-1], trees[:len(trees)-1]
		}
	}
}

// headMayPreempt reports whether a service's own head may take the builder of such a tree. It takes the newest one's, once the commits
// that no build carries have waited for a while.
func (q *Queue) headMayPreempt(now time.Duration, svc *state.Service, claimed judge.Job) bool {
	uncarriedSince, carried := now, false
	for _, e := range slices.Backward(svc.Line()) {
		if e.Seq <= claimed.Seq {
			break
		} else if e.Out {
			continue
		}
		claim := q.ClaimOn(now, svc, e.Commit)
		if claim != nil && claim.preemptible {
			return false
		}
		if carried = carried || claim != nil || e.Status != judge.Unbuilt; !carried {
			uncarriedSince = fleet.Millis(e.Seen.FleetMs)
		}
	}
	return now >= uncarriedSince+lastBuildTook(svc)/headsPerBuild
}

func lastBuildTook(svc *state.Service) time.Duration {
	for _, c := range slices.Backward(svc.Commits) {
		if c.Build != "" {
			return fleet.Millis(c.BuildTookMs)
		}
	}
	return 0
}
