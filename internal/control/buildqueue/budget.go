package buildqueue

import (
	"math"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// The rounds that no train waits for would take every idle builder on a rough day, mostly for commits that their authors are about to
// fix. So slow builds have a budget, which all services share. Once it is spent, each busy service has one such round at a time.
// Nothing else is held back by it. See journal/hearings.md.

const (
	// buildsPerCommit is what each commit adds to the budget.
	buildsPerCommit = 1.5
	// budgetMemory is the time, in builds, in which about two thirds of a debt or a surplus are forgotten.
	budgetMemory = 12
	// The debt may be one build for every overdraftOneIn that the builders run at once. That pays for a hearing on a quiet branch.
	overdraftOneIn = 2
)

type budget struct {
	// balance is in builds, as of the fleet time at. It fades with the time constant memory.
	balance    float64
	at, memory time.Duration
	// paidUpTo has, by service, the seq of the newest commit that has been added.
	paidUpTo map[string]uint64
}

func (b *budget) left(now time.Duration) float64 {
	return b.balance * math.Exp(-float64(now-b.at)/float64(max(b.memory, time.Second)))
}

// charge takes a job that is being begun, and the commits that have come since the service's last.
func (b *budget) charge(now time.Duration, svc *state.Service, j judge.Job) {
	head := svc.Line().Head()
	if head == nil {
		return
	}
	paid, known := b.paidUpTo[svc.Name()]
	if !known {
		paid = head.Seq - 1
	}
	if b.paidUpTo[svc.Name()] = max(paid, head.Seq); !svc.Described().Slow {
		return
	}
	builds := 1.0
	if takesTwo(svc, j) {
		builds = 2
	}
	b.balance = b.left(now) + buildsPerCommit*float64(max(paid, head.Seq)-paid) - builds
	b.at, b.memory = now, budgetMemory*svc.LeastBuildTime()
}

// isIdle reports whether no commit has been merged for the time of a build. Nothing then adds to the budget, and no commit needs the builders.
// A revert does not count, or each would put off the next.
func isIdle(now time.Duration, svc *state.Service) bool {
	for _, e := range slices.Backward(svc.Line()) {
		if len(e.Reverts) == 0 {
			return now >= fleet.Millis(e.Seen.FleetMs)+svc.LeastBuildTime()
		}
	}
	return true
}

// isOverBudget reports whether a job must wait for the budget, because no train waits for it and its service has another such round.
func (q *Queue) isOverBudget(now time.Duration, j job) bool {
	if !takesTwo(j.svc, j.Job) || j.Urgency == judge.Blocking || isIdle(now, j.svc) {
		return false
	} else if _, builds := q.Builders(); q.budget.left(now) > -float64(builds)/overdraftOneIn {
		return false
	}
	for key, claim := range q.claims {
		if key.service == j.svc.Name() && claim.isLaterRound(now) {
			return true
		}
	}
	return false
}
