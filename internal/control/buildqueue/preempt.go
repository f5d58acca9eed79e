package buildqueue

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// lostPerWait is how many seconds of lesser work are given up for a probe, for each second in which no builder has become free.
const lostPerWait = 10

// mustYield reports whether the head of some branch has waited long enough to preempt the claim on a job. One that was not preemptible
// yields to a service that has no builder, or to its own head if that shortens the longest wait. But a service's oldest claim never does,
// so that each gets some builds finished.
func (q *Queue) mustYield(now time.Duration, svc *state.Service, claimed judge.Job, claim *Claim) bool {
	if claim.preemptible && q.pinAwaitsBuilder(now, claim.Builder) {
		return true
	}
	head, ok := q.nextJob(now, claim.Builder)
	if !ok || now <= max(fleet.Millis(head.Seen.FleetMs), q.lastPreempted)+preemptAfter {
		return false
	} else if head.Urgency > judge.Newest {
		// A late probe or milestone holds up every later commit. So it may cost a little of its own service's lesser work.
		mayPreempt := head.svc.Name() == svc.Name() && head.NeedsProbe && head.Urgency == judge.Waiting && claimed.Urgency > judge.Waiting
		isCheap := now-claim.Since < lostPerWait*(now-q.lastServed[svc.Name()])
		return mayPreempt && claim.preemptible && !claim.built && isCheap && q.losesLeast(now, svc, claim, head)
	}
	var served, hasOlder bool
	for key, other := range q.claims {
		if other.expires > now {
			served = served || key.service == head.svc.Name()
			whole, _ := fleet.SplitJob(key.job)
			hasOlder = hasOlder || (key.service == svc.Name() && whole != claimed.ID() && other.Since < claim.Since)
		}
	}
	if claim.preemptible {
		return q.losesLeast(now, svc, claim, head)
	} else if !served && hasOlder {
		return true
	}
	ownHead := head.svc.Name() == svc.Name() && head.Urgency == judge.Newest
	return ownHead && hasOlder && !claim.built && isPrefix(claimed) && q.headGainsMore(now, svc, claimed)
}

// losesLeast reports whether a claim is the youngest of its service that could yield to a job.
func (q *Queue) losesLeast(now time.Duration, svc *state.Service, claim *Claim, to job) bool {
	for key, other := range q.claims {
		isYounger := key.service == svc.Name() && other.Since > claim.Since && other.expires > now
		if !isYounger || !other.preemptible || other.built {
			continue
		}
		if j, found := svc.Job(key.job); !found || j.Urgency <= max(to.Urgency, judge.Newest) {
			continue
		}
		if next, ok := q.firstJob(now, to.svc, other.Builder); ok && next.id == to.id {
			return false
		}
	}
	return true
}

// isPrefix reports whether a job is that of a commit's own tree, which a later commit's carries too.
func isPrefix(j judge.Job) bool { return j.ID() == j.Entry.Job().ID() }

// headGainsMore reports whether a job should start again with the head. Only the newest running one may. The commits that it alone carries
// then lose the time that they have waited so far, and the head gains the time until the oldest build ends. In a burst that is nearly
// a whole build. When commits never pause, it spreads the builds out evenly. See journal/workspaces.md.
func (q *Queue) headGainsMore(now time.Duration, svc *state.Service, claimed judge.Job) bool {
	var carriedSeq uint64
	oldestSince := now
	for key, other := range q.claims {
		if whole, _ := fleet.SplitJob(key.job); key.service != svc.Name() || whole == claimed.ID() || other.expires <= now {
			continue
		}
		j, found := svc.Job(key.job)
		if !found || j.BuiltAt() != nil || !isPrefix(j) {
			continue
		}
		if other.preemptible || j.Seq > claimed.Seq {
			return false // That one yields first.
		}
		carriedSeq, oldestSince = max(carriedSeq, j.Seq), min(oldestSince, other.Since)
	}
	if carriedSeq == 0 {
		return false
	}
	first := svc.Commit(carriedSeq + 1)
	for first.Seq < claimed.Seq && (first.Ignored || first.Dropped) {
		first = svc.Commit(first.Seq + 1)
	}
	return now-fleet.Millis(first.Seen.FleetMs) < timeLeft(svc, now-oldestSince)
}

// timeLeft guesses how much longer a build will run, from the last one. The further it is overdue, the longer it is likely to go on.
func timeLeft(svc *state.Service, elapsed time.Duration) time.Duration {
	var usual time.Duration
	for _, c := range slices.Backward(svc.Commits[max(0, len(svc.Commits)-warmCommits):]) {
		if c.Build != "" {
			usual = fleet.Millis(c.BuildTookMs)
			break
		}
	}
	return max(usual-elapsed, 2*(elapsed-usual))
}
