package rollout

import (
	"cmp"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// A Tracker is what a leader holds in memory about one service's rollouts and rollbacks. Each of its methods that returns a command returns
// nil if none is due.
type Tracker struct {
	*Term
	restarts  restartsInTurn
	Rollbacks Rollbacks
	Tryouts   Tryouts
	silence   silenceTracker
	abandoned abandonment
	// leftBehind follows the hosts that have only an old release.
	leftBehind leftBehind
	progress   *progress // of the running rollout, or else of the last one; nil if this leader has seen none
	verdict    recentVerdict

	replicas  *replicas
	deferrals deferrals
	// These are decisions about a rollback's turns.
	turnsBack       perLook[turnChoice]
	silentAreSpared perLook[bool]
}

// Tracker returns the Tracker of a service.
func (t *Term) Tracker(service string) *Tracker {
	if t.trackers[service] == nil {
		t.trackers[service] = &Tracker{Term: t, Rollbacks: Rollbacks{Term: t}, Tryouts: Tryouts{Term: t}, silence: silenceTracker{Term: t}}
		replicas := &replicas{Term: t}
		t.trackers[service].replicas, t.trackers[service].deferrals.replicas = replicas, replicas
	}
	return t.trackers[service]
}

// ObserveStable notes whether most hosts have given up on the stable release. It comes before every decision.
func (t *Tracker) ObserveStable(svc *state.Service) { t.abandoned.observe(t.Term, svc) }

// ObserveRollout brings what is known of the running rollout up to date. It reports whether this is the first look at that rollout, and
// whether enough hosts for a success have just come to hold its build.
func (t *Tracker) ObserveRollout(svc *state.Service) (isNew, justFetched bool) {
	r := svc.Running()
	if isNew = t.progress == nil || t.progress.Id != r.Id; isNew {
		t.progress = newProgress(t.Term, svc, r)
		t.progress.recallBadFindings(svc)
	}
	if r.StageIndex == 0 {
		t.progress.abandoned = cmp.Or(t.progress.abandoned, t.abandoned)
	}
	wasFetched := t.progress.fetched
	t.progress.observe(svc)
	return isNew, t.progress.fetched && !wasFetched
}

// NextStep decides the next step of the running rollout, after ObserveRollout. waitingFor is what the service was last waiting for, which a
// rollback at the deadline gives as its reason.
func (t *Tracker) NextStep(svc *state.Service, waitingFor string) Decision {
	d := t.progress.decide(waitingFor)
	d.AgainWithin = Urgently
	if d.Command.GetFail().GetCause() == api.Cause_CAUSE_VERDICT {
		t.verdict = t.progress.recentVerdict()
	} else if d.Command == nil {
		d.Command = t.progress.noteBadFindings(svc)
	}
	return d
}

// IsFetched reports whether enough hosts for a success have held the build of the rollout that was last observed.
func (t *Tracker) IsFetched() bool { return t.progress.fetched }

// NoteRefused says that the replicated state has rejected one of the leader's commands.
func (t *Tracker) NoteRefused(cmd *api.Command) {
	if t.progress != nil && t.progress.failure == cmd {
		t.progress.refused = cmd
	}
}

// IncidentAfterVerdict returns the command that begins an incident, if the stable release fails where a verdict has just sent hosts back to it.
func (t *Tracker) IncidentAfterVerdict(svc *state.Service) *api.Command {
	return t.verdict.incident(t.Term, svc)
}

// Recount returns the command that changes which hosts count, or what the running rollout notes about them. Before a success it looks
// at once, and otherwise only now and then.
func (t *Tracker) Recount(svc *state.Service, beforeSuccess bool) *api.Command {
	p := t.progressOf(svc.Running())
	if ignore := t.silence.decide(svc, p, beforeSuccess); ignore != nil || p == nil {
		return ignore
	}
	return p.noteHosts(beforeSuccess)
}

// Stragglers describes the hosts that are far behind in the running rollout.
func (t *Tracker) Stragglers(svc *state.Service) []*api.Stragglers {
	if t.StragglerCount(svc) == 0 {
		return nil
	}
	return t.progress.describeStragglers()
}

// StragglerCount is how many of those there are.
func (t *Tracker) StragglerCount(svc *state.Service) uint64 {
	if p := t.progressOf(svc.Running()); p != nil {
		return p.stragglers.named.GetCardinality()
	}
	return 0
}

// WaitForFix returns the wait for a fix, once most hosts have given up on the stable release and the commit with this seq has had its try.
func (t *Tracker) WaitForFix(svc *state.Service, head uint64) Wait {
	return t.abandoned.holdsTrain(svc, head)
}

// progressOf returns nil unless the rollout, which may be nil, is the one that was last observed.
func (t *Tracker) progressOf(r *api.Rollout) *progress {
	if t.progress == nil || t.progress.Id != r.GetId() {
		return nil
	}
	return t.progress
}

// StuckSince returns when the running rollout last moved, if no start, drain or pause explains the time since. Otherwise it is zero.
func (t *Tracker) StuckSince(svc *state.Service) time.Duration {
	if p := t.progressOf(svc.Running()); p != nil {
		return p.stuckSince()
	}
	return 0
}

// FailedHosts returns the hosts on which the newest rollout has failed. Hosts forget a rollout once it is rolled back, but the leader that
// ran it still has its evidence. The caller must not change the set.
func (t *Tracker) FailedHosts(svc *state.Service) *roaring.Bitmap {
	if p := t.progressOf(svc.Latest()); p != nil {
		return p.failed
	}
	return roaring.New()
}
