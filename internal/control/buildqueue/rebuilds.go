package buildqueue

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// When a commit is left out, every later tree is built again, and one of them may have the next fault. If they are built side by side,
// that fault costs one build's time. Gaps among them cost another for each step of a bisection. See journal/thirty-minutes.md.

// headsPerBuild is how often, in the time of one build, the head may take a builder from those trees, or from probes.
const headsPerBuild = 4

// headIsDue reports whether the commits that no build carries have waited for long enough.
func (q *Queue) headIsDue(now time.Duration, svc *state.Service) bool {
	for _, e := range slices.Backward(svc.Line()) {
		switch {
		case e.Out || e.Stopped:
		case e != svc.Line().Head() && (e.Status != judge.Unbuilt || q.ClaimOn(now, svc, e.Commit) != nil):
			return false
		case now >= fleet.Millis(e.Seen.FleetMs)+svc.UsualBuildTime()/headsPerBuild:
			return true
		}
	}
	return false
}

// The worth of a job says which gives up its builder first: the newest tree that overtakes, and then the newest probe, whose result no
// suspect makes obsolete.
type worth struct {
	kind int
	seq  uint64
}

func worthOf(j judge.Job) worth {
	switch {
	case j.Overtakes():
		return worth{0, j.Seq}
	case j.IsProbe:
		return worth{1, j.Seq}
	}
	return worth{2, j.Seq}
}

func (q *Queue) losesLeast(now time.Duration, svc *state.Service, claim *Claim) bool {
	for key, other := range q.claims {
		isLess := cmp.Or(cmp.Compare(other.worth.kind, claim.worth.kind), cmp.Compare(claim.worth.seq, other.worth.seq)) < 0
		if key.service == svc.Name() && other.preemptible && other.expires > now && isLess {
			return false
		}
	}
	return true
}
