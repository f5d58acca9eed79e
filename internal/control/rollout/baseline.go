package rollout

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A last wave has no hosts on the old build, so it is compared with a moment in the past: its baseline. A build that went badly shows
// in its hosts' figures for some time afterwards, and another with the same fault would pass a comparison with that time. So the baseline
// lies before it. But an old baseline knows nothing of an outage that has begun since. So only a fresh one can bar a build, and
// after a failure against an old one the stage pauses until it can have a fresh one.

// baseline is the rollout's beginning, unless it closely follows rollouts that went badly. Then it is the beginning of the first of those.
// If its first wave has waited until those no longer show, it is the opening of that.
func baseline(svc *state.Service, of *api.Rollout) *api.Stamp {
	began := baselineFrom(svc, of, of.Accepted)
	if began != of.Accepted && len(of.Waves) > 0 && baselineFrom(svc, of, of.Waves[0].Opened) == of.Waves[0].Opened {
		return of.Waves[0].Opened
	}
	return began
}

// baselineFrom returns the moment that it is given, unless a rollout that went badly may still have shown then.
func baselineFrom(svc *state.Service, of *api.Rollout, began *api.Stamp) *api.Stamp {
	if of.Previous == nil {
		return began // There is nothing to compare with.
	}
	marksLast := lookBack(of.Policy)
	for _, r := range slices.Backward(svc.Rollouts[:slices.Index(svc.Rollouts, of)]) {
		_, gaveWay := svc.GaveWayAt(r) // A bare majority's ending does not say how far the build came.
		switch {
		case r.StageIndex != of.StageIndex:
		case r.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED && r.Withdrawal == nil:
			return began
		case fleet.Millis(began.FleetMs)-leftHostsAt(svc, r) >= marksLast:
		case gaveWay || mayHaveLeftMark(r):
			began = r.Accepted
		}
	}
	return began
}

// comparesWithThePast reports whether a comparison can see no old hosts. The last wave has none, and a query that goes only by $build
// cannot tell them from those that run the same build under new settings.
func (p *progress) comparesWithThePast(c *api.Comparison) bool {
	blind := p.Release.Build == p.Previous.GetBuild() && c.MaxRatio != nil && fleet.SelectsByBuild(c) && !fleet.SelectsByHosts(c)
	return blind || state.InLastWave(p.Rollout)
}

// cohortAtBaseline samples some hosts as they were then. The wall clock that gave the baseline may have been another leader's, or have
// been set since, and fleet time may have stood still. So it takes the earlier of the two answers, which cannot show the new release.
func (p *progress) cohortAtBaseline(hosts *roaring.Bitmap) Cohort {
	old, at := p.cohort(p.Previous, hosts), baseline(p.svc, p.Rollout)
	old.CountedBackUnixMs = p.stamp.WallUnixMs - (p.stamp.FleetMs - at.FleetMs)
	old.AsOfUnixMs = min(at.WallUnixMs, old.CountedBackUnixMs)
	return old
}

// leftHostsAt is the fleet time at which an ended rollout's hosts were told to go back.
func leftHostsAt(svc *state.Service, r *api.Rollout) time.Duration {
	if at, gaveWay := svc.GaveWayAt(r); gaveWay {
		return at
	}
	return fleet.Millis(cmp.Or(r.Withdrawal.GetCommitted(), r.Withdrawal.GetOrdered(), r.Ending.Ended).FleetMs)
}

func hasFreshBaseline(svc *state.Service, r *api.Rollout) bool {
	return baseline(svc, r).FleetMs == r.Accepted.FleetMs
}

// mayHaveLeftMark reports whether a rollout that has failed or been withdrawn may show in its hosts' figures. Its build did badly, or an
// operator may have thought so, or it was on every host without having passed there.
func mayHaveLeftMark(r *api.Rollout) bool {
	byJudgement := []api.Cause{api.Cause_CAUSE_VERDICT, api.Cause_CAUSE_OPERATOR, api.Cause_CAUSE_ABORTED}
	return len(r.Waves) > 0 && (state.InLastWave(r) || r.Ending.WorseWithoutControl || slices.Contains(byJudgement, r.Ending.Cause))
}

// lookBack is how long a build may show in the comparisons after it has left the hosts. $window is about a bake.
func lookBack(policy *api.Policy) time.Duration {
	longest := max(longStallPause, fleet.Millis(policy.BakeMs))
	for _, c := range policy.Comparisons {
		longest = max(longest, fleet.LooksBack(c))
	}
	return longest
}

// seesEarlierBuilds reports whether a comparison may take in what its hosts did before they had their present build.
func seesEarlierBuilds(c *api.Comparison) bool {
	return fleet.LooksBack(c) > 0 && !fleet.SelectsByBuild(c)
}

// lackedBaseline returns a stage's last rollout if its baseline may be why that has neither succeeded nor had a verdict, or else nil.
func lackedBaseline(svc *state.Service, stage int) *api.Rollout {
	for _, r := range slices.Backward(svc.Rollouts) {
		if int(r.StageIndex) != stage {
			continue
		}
		if len(svc.Spec.Policy.Comparisons) > 0 && (timedOutInLastBake(r) || r.Ending.GetWorseWithoutControl() && !hasFreshBaseline(svc, r)) {
			return r
		}
		break
	}
	return nil
}

// maxBaselineAge is how long monitoring is trusted to keep its data.
const maxBaselineAge = 24 * time.Hour

// withdrawnWhenOld returns a stage's newest rollout that was withdrawn so late that there may be no data of the time before it, or nil.
func withdrawnWhenOld(svc *state.Service, stage int) *api.Rollout {
	if len(svc.Spec.Policy.Comparisons) == 0 {
		return nil
	}
	for _, r := range slices.Backward(svc.Rollouts) {
		switch {
		case int(r.StageIndex) != stage || r.Ending.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED:
		case r.Withdrawal == nil:
			return nil
		case leftHostsAt(svc, r)-fleet.Millis(r.Accepted.FleetMs) > maxBaselineAge:
			return r
		}
	}
	return nil
}

// timedOutInLastBake is how a rollout ends whose baseline has no data. The next must not have the same one.
func timedOutInLastBake(r *api.Rollout) bool {
	_, baking := state.BakedAt(r)
	return fleet.TimedOut(r.Ending.GetCause()) && state.InLastWave(r) && baking
}

// pauseForBaseline holds every commit and every retry back after such a rollout. On a busy branch there would otherwise never be
// a fresh baseline: no bad build would be barred, and no sound one would pass in a lasting outage.
func (t *term) pauseForBaseline(svc *state.Service, stage int) wait {
	for _, r := range []*api.Rollout{lackedBaseline(svc, stage), withdrawnWhenOld(svc, stage)} {
		if r == nil {
			continue
		}
		if ends := leftHostsAt(svc, r) + lookBack(svc.Spec.Policy); t.now() < ends {
			why := r.Ending.Reason
			if r.Withdrawal != nil {
				why = "rollout " + r.Id + " was rolled back"
			}
			return waitf("the stable build to run alone, so that the next can be compared with it (%s)", why).until(ends)
		}
	}
	return wait{}
}

// outageMayExplainComparison reports whether a failed comparison must bar nothing.
func (p *progress) outageMayExplainComparison() bool {
	// An early wave tends to take the same hosts as the one before it, and so inherits its marks.
	marked := !hasFreshBaseline(p.svc, p.Rollout) && slices.ContainsFunc(p.Policy.Comparisons, seesEarlierBuilds)
	hasControl := p.failedBesideOldHosts() && !p.limits.mayBeBrokenBeside() && !marked
	return p.isSparedAsFirst() || !hasControl && !(p.followsPause() && p.limits.keptAlone())
}

func (p *progress) failedBesideOldHosts() bool {
	for i, c := range p.comparisons {
		if c.badInARow >= badFindings && !p.comparesWithThePast(p.policy.Comparisons[i]) {
			return true
		}
	}
	return false
}

// followsPause reports whether the rollout's commits have stalled before, and the stable release has since run alone for so long that
// an outage which is still going on fills the baseline too.
func (p *progress) followsPause() bool {
	earlier := p.unexplainedStalls()
	return len(earlier) > 0 && !p.soonAfter(earlier[len(earlier)-1]) && hasFreshBaseline(p.svc, p.Rollout)
}
