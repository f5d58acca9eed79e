package diagnosis

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// orderProblems returns a single run that waits for a person, and a service that could not follow an earlier one's rollback.
func orderProblems(s *api.ServiceStatus) (problems []Problem) {
	if fleet.Unresolved(s.SingleRun) {
		what := fleet.DescribeSingleRun(s.SingleRun)
		if s.Rollout.GetId() == s.SingleRun.Rollout && s.Rollout.GetEnding() != nil {
			what = s.Rollout.Ending.Reason
		}
		problems = append(problems, Problem{
			Kind: Stuck, Grave: true, Order: "resolve", HoldsUp: []string{s.Service},
			Title:  "A person must say what follows the last run of " + s.Service,
			Detail: sentences("It runs at most once, and "+what, "Its commits wait, also in the services after it"),
			Next:   "read `fleetwave logs program " + s.Service + fleet.Suffix(" ", s.SingleRun.Host) + "`, and then run " + fleet.HowToResolve(s.Service),
		})
	}
	if a := s.Stranded; a != nil {
		problems = append(problems, Problem{
			Kind: Outage, Grave: true, Title: s.Service + " is ahead of " + a.EarlierService + ", which it is to come after",
			Detail: sentences("It has no release to go back to, although "+fleet.DescribeAwaited(a), "Requests that need that commit may fail"),
			Next:   "merge a fix or a revert, and then `fleetwave thaw " + a.EarlierService + "`",
		})
	}
	return problems
}
