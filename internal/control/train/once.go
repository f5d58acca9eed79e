package train

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// waitForResolve is the wait of a service whose last run has failed, or has an unknown outcome.
func (t *Train) waitForResolve(svc *state.Service) rollout.Wait {
	return rollout.Waitf("a person, since %s: run %s%s", fleet.DescribeSingleRun(svc.SingleRun), fleet.HowToResolve(svc.Name(), svc.SingleRun),
		fleet.Suffix("; and for ", t.WaitForEarlierRun(svc).What))
}

// departInTurn is departWithCommit for a service with run.once, which takes the oldest commit and not the newest.
func (t *Train) departInTurn(svc *state.Service) rollout.Decision {
	e := svc.NextToRun()
	switch why := svc.WhyCannotRun(); {
	case e == nil:
		return rollout.Decision{Wait: rollout.Wait{What: "a commit that does the work of those that were skipped", NeedsFix: true}}
	case why != "":
		wait := rollout.Waitf("a person, since commit %[1]s cannot run (%[2]s): revert it, or leave its work to a later one with "+
			"`fleetwave resolve %[3]s --skip --through %[1]s -m WHY`", fleet.Short(e.Id), why, svc.Name())
		wait.NeedsFix = true
		return rollout.Decision{Wait: wait}
	case e.Build == "" && svc.BuildsElsewhere():
		return rollout.Decision{Wait: rollout.Waitf("CI to publish a build of commit %[1]s, or for `fleetwave resolve %[2]s --skip --through %[1]s -m WHY`",
			fleet.Short(e.Id), svc.Name())}
	case !svc.Shippable(e.Commit):
		return rollout.Decision{Wait: t.whyNotReady(svc, e, false)}
	}
	if pause := pauseBeforeRetry(svc, e.Build); t.Now() < pause.Ends {
		return rollout.Decision{Wait: pause}
	}
	return rollout.Decision{Command: svc.Departure(&api.Pick{Seq: e.Seq, Because: "each commit runs in its turn"})}
}
