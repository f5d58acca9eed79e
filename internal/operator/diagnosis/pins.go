package diagnosis

import (
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// pinProblems returns the pins that commits wait behind, and those whose hosts do not run what they say.
func pinProblems(s *api.ServiceStatus) (problems []Problem) {
	commitsWait := s.QueuedCommits > 0 && !running(s) && s.FrozenBecause == ""
	for _, status := range s.Pins {
		pin := status.Pin
		unpin := "`fleetwave unpin " + s.Service + " " + pin.Id + "`"
		switch holdsTrain := commitsWait && fleet.IsWholePin(pin) && pin.MergedAs == ""; {
		case pin.Ending != nil || pin.Settled == nil:
		case holdsTrain && pin.Kind == api.Pin_KIND_SHIPPED:
			problems = append(problems, Problem{
				Kind: Stuck, Title: "The commits of " + s.Service + " wait, since they would replace a hotfix", HoldsUp: []string{s.Service},
				Detail: sentences("Build " + fleet.Short(pin.Build) + " was shipped by hand, and is no commit's"),
				Next:   "merge its fix, and then `fleetwave thaw " + s.Service + " --replace-hotfix`",
			})
		case holdsTrain:
			problems = append(problems, Problem{
				Kind: Stuck, Title: "The commits of " + s.Service + " wait, since it is pinned to " + fleet.DescribePinned(pin), HoldsUp: []string{s.Service},
				Detail: sentences("It was pinned by " + pin.By + ": " + pin.Order.Reason),
				Next:   when(pin.Order.UntilMerged, "merge or cherry-pick "+pin.Order.Ref+" or, if the branch has the fix in another form, ") + unpin,
			})
		case int(status.Switched-status.Healthy) > fleet.MayBeMissing(int(status.Switched)) && !s.LeaderIsNew && pin.Kind != api.Pin_KIND_KEPT_CANARIES:
			problems = append(problems, Problem{
				Kind: Stuck, Next: "`fleetwave hosts --troubled --service " + s.Service + "`, or " + unpin,
				Title: fmt.Sprintf("Pin %s of %s has only %d of its %s healthy on %s",
					pin.Id, s.Service, status.Healthy, count(status.Switched, "host"), fleet.DescribePinned(pin)),
			})
		}
	}
	return problems
}

func agedFault(s *api.ServiceStatus) []Problem {
	fault := s.AgedFault
	if fault == nil {
		return nil
	}
	seen := "Build " + fleet.Short(fault.Build) + " has done so on " + all(fault.FailedOn) + ". No bake lasts that long, so later builds may do the same"
	p := Problem{
		Kind: Stuck, Title: fmt.Sprintf("Programs of %s have failed after running for nearly %v", s.Service, fleet.Millis(fault.AgeMs)),
		Detail: sentences(seen, "No earlier build that is kept is known to have run for longer"),
		Next:   "`fleetwave logs program " + s.Service + " --failing`",
	}
	if fault.GoodBuild == "" {
		return []Problem{p}
	}
	hasRange := fault.AfterCommit != "" && fault.UpToCommit != "" && fault.AfterCommit != fault.UpToCommit
	p.Detail = sentences(seen,
		fmt.Sprintf("The last build that lived longer is %s, with %v", fleet.Short(fault.GoodBuild), fleet.Millis(fault.GoodLivedMs).Round(time.Second)),
		when(hasRange, fmt.Sprintf("Unless the cause lies outside the program, it is in %s..%s%s",
			fleet.Short(fault.AfterCommit), fleet.Short(fault.UpToCommit), when(fault.Commits > 0, " ("+count(fault.Commits, "commit")+")"))))
	p.Order, p.Next = "goBack", "merge a fix, or go back with `fleetwave rollback "+s.Service+" --to "+fault.GoodRollout+" --reason TEXT`"
	return []Problem{p}
}
