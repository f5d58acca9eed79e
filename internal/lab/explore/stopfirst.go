package explore

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

func mustRunApart(a, b *api.Release) bool {
	return slices.Contains([]api.Run_Replace{a.Run.Replace, b.Run.Replace}, api.Run_REPLACE_STOP_FIRST)
}

// checkAlone requires that a stop-first program never runs beside another.
func (c *checker) checkAlone(s *world.Supervisor, started *world.Program) {
	for _, p := range s.Programs {
		if p != started && p.Phase != api.Program_PHASE_ENDED && mustRunApart(p.Release, started.Release) {
			c.w.violate("P3", "%s started build %s beside build %s, and one of them is stop-first",
				s.Host.Name, fleet.Short(started.Release.Build), fleet.Short(p.Release.Build))
		}
	}
}

// checkMakingWay looks at a stop for the sake of a successor, as it happens. The committed goal must assign one that
// the host holds and that cannot run beside the old program, unless the host is cut off with nothing healthy. A program that is
// unhealthy may be its own successor, and so may one that has recovered while the order to stop it was on its way.
func (c *checker) checkMakingWay(h *host, old *world.Program, known knowledge) {
	c.w.counts[StopsFirst]++
	unhealthy := !old.Healthy || c.hasJustRecovered(h, old)
	succeeds := func(r *api.Release) bool {
		if r == nil || h.disk.find(r.Build) == nil || (r.Id == old.Release.Id && !unhealthy) {
			return false
		}
		return mustRunApart(old.Release, r) || (unhealthy && c.mayStopUnhealthy(h, old, known.goal)) || c.mayStopHealthy(h, old, known.goal)
	}
	if !known.cutOff && !slices.ContainsFunc(allowed(c.w.service().Goal, h), succeeds) {
		c.w.violate("P3", "%s stopped the program that was serving, with no successor that needed that", h.Name)
	}
}

// mayStopUnhealthy reports whether P3 lets a host stop an unhealthy program. A start must have failed beside it, and one of a good release
// first gets 20 s.
func (c *checker) mayStopUnhealthy(h *host, old *world.Program, known *api.Goal) bool {
	const patience = 20 * time.Second * 99 / 100 // A host's clock may be 1% fast.
	start := c.attempts[old]
	stable, fallback := fleet.Good(known, fleet.Assign(known, h.Node))
	good := stable.GetId() == old.Release.Id || fallback.GetId() == old.Release.Id
	return start.successorFailedAt != 0 && (!good || c.w.now()-start.failedAt >= patience)
}

// mayStopHealthy reports whether P3 lets a host stop a healthy program for another release. The program must have been rolled back. The
// service's file must say so, or else the leader, after a failed start beside it. No operator here orders `rollback --stop-first`, so a goal that claims such an order excuses nothing.
func (c *checker) mayStopHealthy(h *host, old *world.Program, known *api.Goal) bool {
	isOld := func(r *api.Release) bool { return r.GetId() == old.Release.Id }
	succeeded := slices.ContainsFunc(c.successes, func(s success) bool { return s.rollout == old.Release.Rollout })
	withdrawn := slices.Contains(known.GetWithdrawn(), old.Release.Build) || slices.ContainsFunc(c.rollouts, func(r *watched) bool {
		return r.id == old.Release.Rollout && r.withdrawnIn != 0 && r.withdrawnIn <= known.GetEpoch()
	})
	rolledBack := !slices.ContainsFunc(allowed(known, h), isOld) && (!succeeded || withdrawn)
	isTold := fleet.Lists(known.GetStopFirstHosts()[old.Release.Id], h.Node) && c.attempts[old].successorFailedAt != 0
	return rolledBack && (c.w.spec.Policy.StopFirstOnRollback || isTold && !c.w.spec.Policy.NeverStopFirst)
}

// noteWithdrawals dates each rollout that has been taken back. A goal does not list a success that changed only the settings, since its build stays good.
func (c *checker) noteWithdrawals() {
	svc := c.w.service()
	for _, r := range svc.Rollouts {
		if r.Withdrawal == nil && r.Ending.GetOutcome() != api.Outcome_OUTCOME_ROLLED_BACK {
			continue
		}
		seen := c.watching(r.Id)
		seen.takenBackAt = cmp.Or(seen.takenBackAt, c.w.now())
		if r.Withdrawal != nil {
			seen.withdrawnIn = cmp.Or(seen.withdrawnIn, svc.Goal.Epoch)
		}
	}
}
