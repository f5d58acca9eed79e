package rollout

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A last wave has no hosts on the old build. So it is compared with a baseline: the figures that the stable release had while it ran
// alone, which are in the log. A build that went badly may leave its mark on those for longer than anybody has stated, and another with
// the same fault would then pass. So a rollout that closely follows one inherits its baseline. But an old baseline knows nothing of an
// outage that has begun since. So only a fresh one can bar a build, and after a failure against an old one the stage pauses until it
// can have a fresh one.

// assumedLookBack is how long a build is taken to leave its mark, if a comparison hides that.
const assumedLookBack = 15 * time.Minute

// baselineOf returns the baseline of a stage's newest rollout, or nil if it has none on record.
func baselineOf(svc *state.Service, r *api.Rollout) *api.Baseline {
	if b := svc.BaselineIn(r.StageIndex); b.GetRollout() == r.Id {
		return b
	}
	return nil
}

// inheritedBaseline returns the stage's last baseline if a rollout that went badly may still show, and it has every figure. Otherwise it is nil.
func (p *progress) inheritedBaseline() *api.Baseline {
	last := p.svc.BaselineIn(p.StageIndex)
	lacksFigure := func(c *api.Comparison) bool { return c.MaxRatio != nil && figureIn(last, c) == nil }
	if last == nil || last.Release != p.Previous.GetId() || slices.ContainsFunc(p.Policy.Comparisons, lacksFigure) {
		return nil
	}
	// A command fetches its own figure, and the time before a withdrawn release may be too long ago for that.
	hasCommand := slices.ContainsFunc(p.Policy.Comparisons, func(c *api.Comparison) bool { return len(c.Command) > 0 })
	longest := LookBack(p.Policy)
	for _, r := range slices.Backward(p.svc.Rollouts) {
		if r.StageIndex != p.StageIndex || r.Ending == nil || fleet.IsRestart(r) {
			continue
		}
		succeeded := r.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED
		if succeeded && (r.Withdrawal == nil || hasCommand) {
			break
		}
		_, gaveWay := p.svc.GaveWayAt(r) // A bare majority's ending does not say how far the build came.
		if p.Now()-leftHostsAt(p.svc, r) < longest && (gaveWay || mayHaveLeftMark(r)) {
			return last
		}
	}
	return nil
}

// lastSwitch returns when a stage's hosts were last told to leave a release for the stable one, and whether that was a rollback.
func lastSwitch(svc *state.Service, stage uint32) (at time.Duration, back bool) {
	for _, r := range slices.Backward(svc.Rollouts) {
		_, gaveWay := svc.GaveWayAt(r)
		switch {
		case r.StageIndex != stage || r.Ending == nil || fleet.IsRestart(r):
		case r.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED && r.Withdrawal == nil:
			if back {
				return at, true
			}
			return fleet.Millis(cmp.Or(track.OpenWave(r).GetReached(), r.Ending.Ended).GetFleetMs()), false
		case len(r.Waves) > 0 || gaveWay || !fleet.TimedOut(r.Ending.Cause):
			at, back = max(at, leftHostsAt(svc, r)), true
		}
	}
	return at, back
}

// aloneSince returns since when the stable release has had the rollout's stage to itself.
func (p *progress) aloneSince() time.Duration {
	at, _ := lastSwitch(p.svc, p.StageIndex)
	return max(at, p.Term.Tracker(p.Service).Rollbacks.returningAt)
}

// waitForMarksToClear holds a stage back while a comparison still sees a release that was rolled back. The next would otherwise be
// blamed for it. The wait is empty if none does.
func (t *Term) waitForMarksToClear(svc *state.Service, stage uint32, policy *api.Policy) Wait {
	if len(policy.Comparisons) == 0 {
		return Wait{}
	}
	at, back := lastSwitch(svc, stage)
	if !back || svc.StableIn(int(stage)) == nil {
		return Wait{}
	}
	at = max(at, t.Tracker(svc.Name()).Rollbacks.returningAt)
	if t.Now() >= at+fleet.MostLookBack(policy) {
		return Wait{}
	}
	for _, c := range policy.Comparisons {
		if q := fleet.ReadQuery(c); !q.OnlyByBuild && q.LooksBack > 0 {
			if ends := at + min(q.LooksBack, fleet.MostLookBack(policy)); t.Now() < ends {
				return Waitf("the comparison %s to stop seeing the build that was rolled back", c.Name).Until(ends)
			}
		}
	}
	return Wait{}
}

// hidesItsLookBack is true only of a comparison that was stored before it had to state that.
func hidesItsLookBack(q fleet.Query) bool { return q.Unreadable != "" && !q.OnlyByBuild }

// comparesWithThePast reports whether a comparison can see no old hosts. The last wave has none, and a stored ratio that does not
// select its hosts cannot tell them from those that run the same build under new settings.
func (p *progress) comparesWithThePast(i int) bool {
	blind := p.Release.Build == p.Previous.GetBuild() && p.Policy.Comparisons[i].MaxRatio != nil && !p.comparisons[i].query.ByHosts
	return blind || !p.hasOldHosts()
}

// cohortAtBaseline describes the healthy hosts as they were then. The wall clock that gave that time may have been another leader's, or
// have been set since, and fleet time may have stood still. So a command is told the earlier of the two answers, which cannot show the
// new release.
func (p *progress) cohortAtBaseline(figure *api.Figure) Cohort {
	old, at := p.cohort(p.Previous, p.healthy), cmp.Or(baselineOf(p.svc, p.Rollout).GetTaken(), p.Accepted)
	old.Figure, old.AsOfUnixMs = figure, min(at.WallUnixMs, p.Stamp.WallUnixMs-(p.Stamp.FleetMs-at.FleetMs))
	return old
}

// leftHostsAt is the fleet time at which an ended rollout's hosts were told to go back.
func leftHostsAt(svc *state.Service, r *api.Rollout) time.Duration {
	if at, gaveWay := svc.GaveWayAt(r); gaveWay {
		return at
	}
	return fleet.Millis(cmp.Or(r.Withdrawal.GetCommitted(), r.Withdrawal.GetOrdered(), r.Ending.Ended).FleetMs)
}

// hadFreshBaseline is about a stage's newest rollout, once that has opened a wave.
func hadFreshBaseline(svc *state.Service, r *api.Rollout) bool {
	b := baselineOf(svc, r)
	return r.Previous == nil || b != nil && b.Taken.FleetMs >= r.Accepted.FleetMs
}

func (p *progress) hasFreshBaseline() bool {
	if len(p.Waves) == 0 {
		return p.inheritedBaseline() == nil
	}
	return hadFreshBaseline(p.svc, p.Rollout)
}

// mayHaveLeftMark reports whether a rollout that has failed or been withdrawn may show in its hosts' figures. Its build did badly, or an
// operator may have thought so, or it was on every host without having passed there.
func mayHaveLeftMark(r *api.Rollout) bool {
	byJudgement := []api.Cause{api.Cause_CAUSE_VERDICT, api.Cause_CAUSE_OPERATOR, api.Cause_CAUSE_ABORTED}
	return len(r.Waves) > 0 && (track.InLastWave(r) || r.Ending.WorseWithoutControl || slices.Contains(byJudgement, r.Ending.Cause))
}

// LookBack is how long a build may show in the comparisons after it has left the hosts. $window is about a bake.
func LookBack(policy *api.Policy) time.Duration {
	longest := max(LongStallPause, fleet.Millis(policy.BakeMs))
	for _, c := range policy.Comparisons {
		q := fleet.ReadQuery(c)
		if longest = max(longest, q.LooksBack, q.Pause); hidesItsLookBack(q) {
			longest = max(longest, assumedLookBack)
		}
	}
	return longest
}

// LackedBaseline returns a stage's last rollout if its baseline may be why that has neither succeeded nor had a verdict, or else nil.
func LackedBaseline(svc *state.Service, stage int) *api.Rollout {
	for _, r := range slices.Backward(svc.Rollouts) {
		if int(r.StageIndex) != stage {
			continue
		}
		if len(svc.Spec.Policy.Comparisons) > 0 && (timedOutInLastBake(r) || r.Ending.GetWorseWithoutControl() && !hadFreshBaseline(svc, r)) {
			return r
		}
		break
	}
	return nil
}

// timedOutInLastBake is how a rollout ends whose baseline has no data. The next must not have the same one.
func timedOutInLastBake(r *api.Rollout) bool {
	_, baking := track.BakedAt(r)
	return fleet.TimedOut(r.Ending.GetCause()) && track.InLastWave(r) && baking
}

// PauseForBaseline holds every commit and every retry back after such a rollout. On a busy branch there would otherwise never be
// a fresh baseline: no bad build would be barred, and no sound one would pass in a lasting outage.
func (t *Term) PauseForBaseline(svc *state.Service, stage int) Wait {
	if r := LackedBaseline(svc, stage); r != nil {
		if ends := leftHostsAt(svc, r) + LookBack(svc.Spec.Policy); t.Now() < ends {
			return Waitf("the stable build to run alone, so that the next can be compared with it (%s)", r.Ending.Reason).Until(ends)
		}
	}
	return t.waitForMarksToClear(svc, uint32(stage), svc.Spec.Policy)
}

// outageMayExplainComparison reports whether a failed comparison must bar nothing.
func (p *progress) outageMayExplainComparison() bool {
	return p.isSparedAsFirst() || !p.comparisonHasControl() && !(p.followsPause() && p.limits.keptAlone())
}

// comparisonHasControl reports whether the old hosts did well in the same time for which a comparison has failed.
func (p *progress) comparisonHasControl() bool {
	// A look-back that is not known has not been waited out, and an early wave tends to take the same hosts as the one before it.
	marked := !p.hasFreshBaseline() && slices.ContainsFunc(p.comparisons, func(c comparisonState) bool { return hidesItsLookBack(c.query) })
	return p.failedBesideOldHosts() && !p.limits.mayBeBrokenBeside() && !marked
}

func (p *progress) failedBesideOldHosts() bool {
	for i, c := range p.comparisons {
		if c.badInARow >= badFindings && !p.comparesWithThePast(i) {
			return true
		}
	}
	return false
}

// followsPause reports whether the rollout's commits have stalled before, and the stable release has since run alone for so long that
// an outage which is still going on fills the baseline too.
func (p *progress) followsPause() bool {
	earlier := p.unexplainedStalls()
	return len(earlier) > 0 && !p.soonAfter(earlier[len(earlier)-1]) && p.hasFreshBaseline()
}
