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

// fillOnce gives such a service one wave and no bake, unless its file states others. No two of its programs ever share their files.
func fillOnce(s *api.Service) {
	if !s.GetRun().GetOnce() {
		return
	}
	if orDefault(&s.Policy, &api.Policy{}); len(s.Policy.WavesPercent) == 0 {
		s.Policy.WavesPercent = []float64{100}
	}
	if KeepsData(s.Run) {
		s.Run.Replace = api.Run_REPLACE_STOP_FIRST
	}
}

// keysForOnce are the keys under run and rollout that mean something for a program that is to exit.
var keysForOnce = []string{
	"run.once", "run.command", "run.env", "run.overrides", "run.user", "run.drain", "run.stop_signal", "run.runtime", "run.mounts", "run.limits",
	"run.data", "run.home", "run.replace", "rollout.deadline",
}

func checkOnce(s *api.Service) error {
	switch {
	case !s.GetRun().GetOnce():
		return nil
	case s.Name == AgentService:
		return fmt.Errorf("run.once cannot be set for %s", AgentService)
	case HoldsCommits(s.Source):
		return errors.New("with run.once every commit runs in its turn, so none may be left out: leave out source.hold and source.on_culprit")
	case s.DrainsForever:
		return errors.New("run.drain must be a time with run.once, since no later run starts while a program is left")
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
	return slices.ContainsFunc(g.GetAssignments(), func(a *api.Assignment) bool { return a.Release.GetRun().GetOnce() })
}

// OfferOf returns the subject of an api.Fact_KIND_OFFERS_RUN.
func OfferOf(rollout, ticket string) string { return rollout + ":" + ticket }

// Unresolved reports whether a run waits for a person to say what follows it.
func Unresolved(run *api.SingleRun) bool {
	return run.GetResult() == api.SingleRun_RESULT_FAILED || run.GetResult() == api.SingleRun_RESULT_UNKNOWN
}

var whyMayRepeat = map[api.RunDoubt]string{
	api.RunDoubt_RUN_DOUBT_UNSPECIFIED:  "has the very bytes of an earlier run, which another has followed",
	api.RunDoubt_RUN_DOUBT_NEW_PATHS:    "was ignored until source.paths changed, and may only repeat the last run",
	api.RunDoubt_RUN_DOUBT_REWRITTEN:    "has come after a commit that had run was taken off the branch, and may repeat that run",
	api.RunDoubt_RUN_DOUBT_FIRST_COMMIT: "stands for the branch's whole history, and may repeat the service's earlier runs",
}

// DescribeSingleRun says what has become of a run.
func DescribeSingleRun(run *api.SingleRun) string {
	what := fmt.Sprintf("the run of build %s on %s", Short(run.Build), run.Host)
	if run.Lost {
		what = "any run that a restore has lost"
	} else if run.Repeats && Unresolved(run) {
		return fmt.Sprintf("commit %s %s", Short(run.Commit), whyMayRepeat[run.Doubt])
	} else if run.Repeats {
		what = "the run of commit " + Short(run.Commit)
	} else if run.Commit != "" {
		what = fmt.Sprintf("the run of commit %s on %s", Short(run.Commit), run.Host)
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
	case api.SingleRun_RESULT_SKIPPED:
		return what + " leaves its work to the next, says " + run.ResolvedBy
	}
	return what + " is under way"
}

// HowToResolve gives the orders that can follow a service's unresolved run.
func HowToResolve(service string, run *api.SingleRun) string {
	if run.Lost {
		return fmt.Sprintf("`fleetwave resolve %s -m WHY`, with `--done --through COMMIT` for the newest commit whose work is done%s, "+
			"or with --retry if none has run since the backup", service, Suffix("; hosts last heard of a run of ", Short(run.Commit)))
	}
	if run.Doubt != api.RunDoubt_RUN_DOUBT_UNSPECIFIED {
		return fmt.Sprintf("`fleetwave resolve %s -m WHY`, with --retry to run it, or --done if there is nothing to do", service)
	} else if run.Repeats {
		return fmt.Sprintf("`fleetwave resolve %s -m WHY`, with --retry to run those bytes again, or --done if there is nothing to do", service)
	}
	return fmt.Sprintf("`fleetwave resolve %s -m WHY`, with --done if its work is done, --retry if it may run again, "+
		"or --skip to leave its work to the next commit", service)
}
