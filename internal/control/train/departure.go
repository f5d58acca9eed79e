package train

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file plans the next departure of a train that has canaries. A run's end is known a whole bake ahead, so the train can
// tell which build it will take, and have the hosts fetch and verify it in the meantime.

// gapEnds is when rollout.every lets the next train leave. A rollout that moved no host does not count.
func gapEnds(svc *state.Service) time.Duration {
	for _, r := range slices.Backward(svc.Rollouts) {
		if svc.Spec.Policy.EveryMs == 0 {
			break
		}
		if r.StageIndex == 0 && (len(r.Waves) > 0 || r.Ending == nil) {
			return fleet.Millis(r.Accepted.FleetMs + svc.Spec.Policy.EveryMs)
		}
	}
	return 0
}

// plan returns the commit that a train which is free from the given time should take, or false if none is in sight. Only
// commits after the given seq count.
func (t *Train) plan(svc *state.Service, after uint64, free time.Duration) (prospect, bool) {
	prospects := t.Canaries.prospects(svc, after)
	// After a rollout has failed, search.go chooses.
	if len(prospects) == 0 || rejectedAfter(svc, after) || len(rollout.Timeouts(svc)) > 0 {
		return prospect{}, false
	}
	soonest := func(a, b prospect) int { return cmp.Compare(a.at, b.at) }
	for leaves := max(free, slices.MinFunc(prospects, soonest).at); ; {
		chosen := 0
		for i, p := range prospects {
			if p.at <= leaves {
				chosen = i
			}
		}
		later := prospects[chosen+1:]
		if len(later) == 0 || !t.worthWaiting(svc, after, prospects[chosen], slices.MinFunc(later, soonest), leaves) {
			return prospects[chosen], true
		}
		leaves = slices.MinFunc(later, soonest).at
	}
}

// rejectedAfter reports whether a rollout has barred the build of a waiting commit that comes after the given seq.
func rejectedAfter(svc *state.Service, seq uint64) bool {
	return slices.ContainsFunc(svc.Line(), func(e *judge.Entry) bool {
		return e.Seq > seq && e.Waits && e.Status == judge.Barred && !e.Out
	})
}

// worthWaiting reports whether to let a train that could leave with one commit wait for a later one. Usually it should not.
// But commits that were held up behind a culprit are already late, and missing this train would cost them a whole rollout.
// So it waits if that shortens the longest time from a merge to its success.
func (t *Train) worthWaiting(svc *state.Service, after uint64, ready, later prospect, leaves time.Duration) bool {
	oldest, leftBehind := firstSoundAfter(svc, after), firstSoundAfter(svc, ready.commit.Seq)
	if oldest == nil || leftBehind == nil || leftBehind.Seq > later.commit.Seq {
		return false
	}
	age := func(c *api.Commit, at time.Duration) time.Duration { return at - fleet.Millis(c.Seen.FleetMs) }
	if age(leftBehind, later.at) <= t.Canaries.usualDelay*5/4 {
		return false
	}
	return age(oldest, later.at) < age(leftBehind, leaves+cycle(svc))
}

// timedRollouts is how many of the latest rollouts say how long one takes.
const timedRollouts = 3

// cycle returns the least time between two departures. Rollouts also have to start their programs, which only the latest successes show.
func cycle(svc *state.Service) time.Duration {
	var tookMs []int64
	for _, r := range svc.Rollouts[max(0, len(svc.Rollouts)-timedRollouts):] {
		if r.ToSeq != 0 && r.StageIndex == 0 && r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED {
			tookMs = append(tookMs, r.Ending.Ended.FleetMs-r.Accepted.FleetMs)
		}
	}
	policy := svc.Spec.Policy
	leastMs := max(policy.BakeMs*int64(len(policy.WavesPercent)), policy.EveryMs)
	if len(tookMs) > 0 {
		leastMs = max(leastMs, slices.Min(tookMs))
	}
	return fleet.Millis(leastMs)
}

// firstSoundAfter returns the oldest waiting commit after a seq that is not held, blamed or reverted, or nil.
func firstSoundAfter(svc *state.Service, seq uint64) *api.Commit {
	for _, c := range svc.Queue() {
		if c.Seq > seq && !branch.Skipped(c) && c.CulpritBecause == "" && c.Hold == nil {
			return c
		}
	}
	return nil
}

// prefetchPlanned returns the command that has hosts fetch the planned commit's build, once its departure is near, or nil.
func (t *Train) prefetchPlanned(svc *state.Service, planned prospect, free time.Duration) *api.Command {
	lead := t.headStart(svc)
	if max(planned.at, free) > t.Now()+lead || !svc.MayPrefetch(planned.commit) || planned.commit.Seq == svc.Next.GetSeq() {
		return nil
	}
	// Every change makes each host write a whole build, so one that is still likely to pass gives way only to a build that is
	// worth waiting for, or when it has become old.
	stillLikely := slices.ContainsFunc(t.Canaries.prospects(svc, 0), func(p prospect) bool { return p.commit.Seq == svc.Next.GetSeq() })
	if stillLikely && planned.at <= free && t.Now() < fleet.Millis(svc.Next.At.FleetMs)+2*lead {
		return nil
	}
	return &api.Command{Kind: &api.Command_PrefetchNext{
		PrefetchNext: &api.Pick{Seq: planned.commit.Seq, Because: "the newest commit that passed the canaries in time to be prefetched"},
	}}
}
