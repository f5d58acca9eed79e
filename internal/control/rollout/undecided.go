package rollout

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A build is barred only beside a control: the stable release must have done well in the same place while the build did badly. However
// often a build does badly without one, so many outages would look the same. Such a rollout is undecided. When that has happened
// again although the stable release was well in between, the build waits for a person. Nothing is barred, and no commit is blamed.
// See journal/undecided.md.

// verdictHasControl reports whether any of the proven grounds against the build stands beside a control.
func (p *progress) verdictHasControl() bool {
	if p.readsUntriedData() {
		return false
	}
	bySilence := p.silenceHasTwoWitnesses() && p.silencedHosts() != ""
	byTraffic := p.worseTrafficIsProven() && p.worseTraffic() != "" && p.traffic.watch.Controlled
	if bySilence || byTraffic || p.Previous == nil {
		return bySilence || byTraffic
	}
	// A host that lost its power has tried no control, and one that was well without traffic has tried it only afterwards.
	accusers := roaring.AndNot(p.accusers(), roaring.Or(p.evidence.wentDown, p.evidence.wellWithoutTraffic))
	return p.worseByComparison() != "" && p.comparisonHasControl() || p.failedOnHosts(p.accusation.failure.provenAmong(accusers)) != ""
}

// verdictWouldBar is false of the rollouts whose verdict only ends them, or holds back their settings until a person applies those again.
func (p *progress) verdictWouldBar() bool { return !p.SettingsOnly && p.TryoutOf == "" }

// leaveUndecided ends the rollout without a bar.
func (p *progress) leaveUndecided(reason string, awaitsPerson bool) {
	if awaitsPerson = awaitsPerson && p.verdictWouldBar(); awaitsPerson {
		reason += ". That is undecided once more, so the build is not tried again by itself"
	}
	p.fail(api.Cause_CAUSE_STALLED, reason)
	p.failure.GetFail().WorseWithoutControl, p.failure.GetFail().AwaitsPerson = true, awaitsPerson
}

// followsUndecidedTry reports whether the same build or the same commits have done badly before.
func (p *progress) followsUndecidedTry() bool {
	return len(p.unexplainedStalls()) > 0 || p.lastFailedOnlyUnderTraffic()
}

// AwaitsPerson returns the newest rollout of a build in the first stage if that has left the build to a person, and otherwise nil.
func AwaitsPerson(svc *state.Service, build string) *api.Rollout {
	for _, r := range slices.Backward(svc.Rollouts) {
		if r.StageIndex == 0 && r.Release.Build == build {
			if r.Ending.GetAwaitsPerson() {
				return r
			}
			break
		}
	}
	return nil
}

// WaitForPerson returns the train's wait for such a commit, or the zero wait.
func WaitForPerson(svc *state.Service, c *api.Commit) Wait {
	r := AwaitsPerson(svc, c.Build)
	if r == nil {
		return Wait{}
	}
	wait := Waitf("a fix, or `fleetwave ship %s --commit %s` if there was an outage (%s)", svc.Name(), fleet.Short(c.Id), r.Ending.Reason)
	wait.NeedsFix = true
	return wait
}
