package fleet

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
)

// A service with run.once, such as a migration, starts each build at most once. No host's disk is trusted with that. An agent that is
// ready offers a ticket, which it has drawn at random and keeps only in memory. The log gives the rollout's one start to one ticket, and
// the agent forgets that as it orders the start. So whatever dies, nobody has the ticket a second time. See journal/single-runs.md.

// fillOnce gives such a service the only policy that it can have, unless its file states another.
func fillOnce(s *api.Service) {
	if !s.Run.Once {
		return
	}
	s.Run.Replace = api.Run_REPLACE_STOP_FIRST
	if orDefault(&s.Policy, &api.Policy{}); len(s.Policy.WavesPercent) == 0 {
		s.Policy.WavesPercent = []float64{100}
	}
}

// keysForOnce are the keys under run and rollout that mean something for a program that is to exit.
var keysForOnce = []string{
	"run.once", "run.command", "run.env", "run.overrides", "run.user", "run.drain", "run.stop_signal", "run.runtime", "run.mounts", "run.limits",
	"run.data", "rollout.deadline", "rollout.rollback_deadline",
}

func checkOnce(s *api.Service) error {
	if !s.GetRun().GetOnce() {
		return nil
	} else if s.Name == AgentService {
		return fmt.Errorf("run.once cannot be set for %s", AgentService)
	}
	plain := &api.Service{Run: &api.Run{Once: true}}
	FillDefaults(plain)
	stated, defaults, variables := DescribeService(s), DescribeService(plain), DescribeVariables(s.Run)
	var problems []error
	for _, key := range slices.Sorted(maps.Keys(stated)) {
		section, name, _ := strings.Cut(key, ".")
		_, isVariable := variables[name]
		hasUse := isVariable || slices.ContainsFunc(keysForOnce, func(usable string) bool { return strings.HasPrefix(key, usable) })
		if slices.Contains([]string{"run", "rollout", "stages"}, section) && !hasUse && stated[key] != defaults[key] {
			problems = append(problems, fmt.Errorf("%s has no use with run.once, whose program runs on one host until it exits: leave it out", key))
		}
	}
	return errors.Join(problems...)
}

// AssignsSingleRun reports whether a goal assigns a release with run.once. It then assigns no other.
func AssignsSingleRun(g *api.Goal) bool {
	return len(g.GetAssignments()) > 0 && g.Assignments[0].Release.GetRun().GetOnce()
}

// OfferOf returns the subject of an api.Fact_KIND_OFFERS_RUN.
func OfferOf(rollout, ticket string) string { return rollout + ":" + ticket }

// Unresolved reports whether a run waits for a person to say what follows it.
func Unresolved(run *api.SingleRun) bool {
	return run.GetResult() == api.SingleRun_RESULT_FAILED || run.GetResult() == api.SingleRun_RESULT_UNKNOWN
}

// DescribeSingleRun says what has become of a run.
func DescribeSingleRun(run *api.SingleRun) string {
	what := fmt.Sprintf("the run of build %s on %s", Short(run.Build), run.Host)
	if run.Build == "" {
		what = "any run whose record the controllers have lost"
	}
	switch run.Result {
	case api.SingleRun_RESULT_DONE:
		return what + " is done" + Suffix(", says ", run.ResolvedBy)
	case api.SingleRun_RESULT_FAILED:
		return what + " has failed"
	case api.SingleRun_RESULT_UNKNOWN:
		return "the outcome of " + what + " is unknown"
	case api.SingleRun_RESULT_TO_RETRY:
		return what + " may be repeated, says " + run.ResolvedBy
	}
	return what + " is under way"
}

// HowToResolve gives the two orders that can follow a service's unresolved run.
func HowToResolve(service string) string {
	return fmt.Sprintf("`fleetwave resolve %s --done --reason TEXT` if its work is done, or `fleetwave resolve %[1]s --retry --reason TEXT` if it may run again", service)
}
