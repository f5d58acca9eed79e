package diagnosis

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// unresolvedRun returns a single run that waits for a person.
func unresolvedRun(s *api.ServiceStatus) []Problem {
	run := s.SingleRun
	if !fleet.Unresolved(run) {
		return nil
	}
	what, next := fleet.DescribeSingleRun(run), "run "+fleet.HowToResolve(s.Service, run)
	if s.Rollout.GetId() == run.Id && s.Rollout.Ending != nil {
		what = s.Rollout.Ending.Reason
	}
	if run.OverByFleetMs != 0 {
		what += ". Its program may still be at work, and the next run waits until that has gone"
	}
	if run.Host != "" {
		next = "read `fleetwave logs program " + s.Service + " " + run.Host + "`, and then " + next
	}
	return []Problem{{
		Kind: Stuck, Grave: true, Order: "resolve", HoldsUp: []string{s.Service}, Title: "A person must say what follows the last run of " + s.Service,
		Detail: "It runs at most once, and " + what + ". Its commits wait, also in the services after it.", Next: next,
	}}
}
