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

// headMayPreempt reports whether a service's own head may take the builder of a tree that overtakes. It takes the newest one's, once the commits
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
