package leader

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// stuckAfter is how long entries may wait to become durable before the leader stops adding decisions to them.
	stuckAfter = 3 * time.Second

	// A tick is an entry that only records the time. A controller that restarts knows the fleet time only as of the last
	// entry, so the log never goes longer than idleTick without one. While a rollout runs, the gap is also at most
	// 1/ticksPerSlack of the margin that its deadline leaves.
	idleTick      = time.Minute
	ticksPerSlack = 4
	// storelessTick is the gap while there is work to do and no store is connected, or an ending is provisional. Each tick then
	// tests whether entries can still become durable.
	storelessTick = 500 * time.Millisecond
)

// durability tracks how much of the log is durable, and from that what the leader may decide and show. An entry is durable
// when it would survive the loss of one controller's disk: it is on one controller more than a majority, or in a store.
//
// While entries do not become durable, one rule holds. People are shown only what every later leader would show: what is durable,
// and the ending at the deadline of a rollout whose acceptance is. Hosts are sent what is durable, and the committed goal if they
// may have a rollback to follow.
type durability struct {
	*term
	durableIndex uint64        // the log is durable up to here
	advancedAt   time.Duration // when durableIndex last rose
	// behindSince is when durableIndex last rose, or last covered the whole log.
	behindSince time.Duration

	// unsettled has the services for which mayNeedTicks holds, and queueing those with commits that have yet to ship.
	unsettled, queueing state.Selection
}

// Durable says that the log up to index is durable.
func (d *durability) Durable(now *api.Stamp, index uint64) {
	d.Stamp = now
	if index > d.durableIndex {
		d.durableIndex = index
		d.advancedAt, d.behindSince = d.Now(), d.Now()
	}
}

func (d *durability) update() {
	if d.State.Index() <= d.durableIndex {
		d.behindSince = d.Now()
	}
}

// stuck reports whether committed entries have stopped becoming durable.
func (d *durability) stuck() bool {
	return d.State.Index() > d.durableIndex && d.Now()-d.behindSince > stuckAfter
}

// mayDecide keeps the leader from committing an ending that it then could not show. With no store connected, durability
// depends on a spare controller, so an entry must have become durable just now.
func (d *durability) mayDecide() bool {
	return !d.stuck() && (d.Stores.AnyStoreConnected() || d.Now()-d.advancedAt < 2*storelessTick)
}

// MayShow reports whether a service's record, as it stands, can be shown to people.
func (d *durability) MayShow(svc *state.Service) bool {
	return len(svc.ProvisionalEndings) == 0 && d.willLast(svc)
}

// willLast reports whether any later leader would have a service's record as it stands, but for its provisional endings.
func (d *durability) willLast(svc *state.Service) bool {
	if svc.ChangedIndex <= d.durableIndex && !d.intent.delaysShowing(svc) {
		return d.begun
	}
	return d.begun && svc.ChangedIndex == svc.EndedIndex && d.Inevitable(svc.Latest()) &&
		svc.GaveWayIndex <= d.durableIndex && !withdrawnWithLastEnding(svc)
}

// withdrawnWithLastEnding reports whether a success was withdrawn together with the newest ending. No later leader
// would repeat that.
func withdrawnWithLastEnding(svc *state.Service) bool {
	ended := svc.Latest().Ending.Ended.GetFleetMs()
	return slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool {
		return r.Withdrawal != nil && r.Withdrawal.Committed.GetFleetMs() == ended
	})
}

// mayPublish reports whether a service's goal, which the log has had since an index, can be sent to the hosts. It does not wait for
// later entries, since on a busy branch there always are some. One that brings the hosts a rollback does not wait for a log that is
// stuck, whatever else it has. If it is lost, the hosts merely switch again.
func (d *durability) mayPublish(svc *state.Service, since uint64) bool {
	isDurable := d.begun && since <= d.durableIndex && !d.intent.delaysShowing(svc)
	return isDurable || d.willLast(svc) || d.stuckOnRollback(svc) && d.sinceLastEntry() < fleet.PermitLife
}

// stuckOnRollback reports whether the log is stuck, and this leader has yet to publish a rollback, or hosts have yet to follow one.
func (d *durability) stuckOnRollback(svc *state.Service) bool {
	s := d.service(svc.Name())
	return d.stuck() && (svc.RollbackEpoch > s.permits.published.GetEpoch() || track.TakingTurnsBack(svc.Turns) || s.rollouts.Rollbacks.AwaitsHosts())
}

// knowsEveryRollout reports whether any later leader would know of all of a service's rollouts. No other is accepted until then.
func (d *durability) knowsEveryRollout(svc *state.Service) bool {
	return svc.AcceptedIndex <= d.durableIndex
}

// Inevitable reports whether a rollout's ending can be shown although it is not durable. That is so once it is past its
// deadline, unless it is provisional. An ending that was settled under an intent cannot be lost, and any later leader would repeat
// one that was not.
//
// This leader must be sure that no later one has shown an ending yet. It is sure for
// PermitLife after its last committed entry: a later term began after that entry, and one that has lost entries shows
// nothing for its first PermitDrain.
func (d *durability) Inevitable(r *api.Rollout) bool {
	return d.stuckPastDeadline(r) && d.sinceLastEntry() < fleet.PermitLife
}

// stuckPastDeadline reports whether the log is stuck, and a rollout that cannot be lost has ended and is out of time.
// The ending of one that has been withdrawn is shown without the withdrawal, so that must be too new to have been confirmed.
func (d *durability) stuckPastDeadline(r *api.Rollout) bool {
	if !d.stuck() || r.GetEnding() == nil || d.State.Provisional(r) || d.State.AcceptedAfter(r, d.durableIndex) {
		return false
	}
	// A single controller has no other whose disk an intent could wait for. So it can lose any ending that it would not repeat.
	if d.State.HasOneController() && r.Ending.Cause != api.Cause_CAUSE_UNCONFIRMED {
		if svc, err := d.State.Service(r.Service); err != nil || svc.Owner(r.Id).EndedIndex > d.durableIndex {
			return false
		}
	}
	if w := r.Withdrawal; w != nil && fleet.Millis(w.Committed.GetFleetMs()) <= max(d.advancedAt, d.Began) {
		return false
	}
	return d.outOfTime(r)
}

// outOfTime reports whether any later leader would take a rollout to be past its deadline.
func (d *durability) outOfTime(r *api.Rollout) bool {
	// A term's first command charges lost time to the rollout. Until that is durable, only the part that has surely passed counts,
	// since the next leader may not charge the rest.
	if d.durableIndex < d.State.JumpedAt() {
		return d.Now() >= track.GiveUpAt(r)+max(0, fleet.Millis(r.LostMs)-d.cfg.SurelyBehind)
	}
	return d.Now() >= track.GiveUpAt(r)
}

// tickEvery is the longest that the log may now go without an entry.
func (d *durability) tickEvery() time.Duration {
	if d.State.TokenExpiresBy(d.Now()) { // A restart sets the clock back to the last entry, which must not revive it.
		return 0
	}
	// A tick also tells later leaders how much is durable. They cannot show a rollout's ending without that.
	every, recorded := idleTick, d.State.DurableIndex()
	if recorded < min(d.State.DecidedIndex(), d.durableIndex) {
		every = storelessTick
	}
	storeless := !d.Stores.AnyStoreConnected()
	if storeless && !d.stuck() && len(d.queueing.Of(d.State, func(svc *state.Service) bool { return len(svc.Queue()) > 0 })) > 0 {
		every = storelessTick
	}
	for _, svc := range d.unsettled.Of(d.State, d.mayNeedTicks) {
		if recorded < svc.AcceptedIndex && d.knowsEveryRollout(svc) {
			return 0
		}
		for _, r := range svc.Unsettled() {
			if accepted := svc.Owner(r.Id).AcceptedIndex; recorded < accepted && accepted <= d.durableIndex {
				return 0
			}
			slack := fleet.Millis(r.Policy.DeadlineMs) - fleet.TimeAllowed(r.Policy)
			every = min(every, slack/ticksPerSlack)
		}
		if (storeless && len(svc.Unsettled()) > 0 || len(svc.ProvisionalEndings) > 0) && !d.stuck() {
			every = min(every, storelessTick)
		}
		// Keep the last entry recent enough for Inevitable and mayPublish. The ending may be that of a rollout which was overtaken.
		if svc.EndedIndex > d.durableIndex && slices.ContainsFunc(svc.Rollouts, d.stuckPastDeadline) ||
			slices.ContainsFunc(svc.Tryouts, d.hasUndurableEnding) && slices.ContainsFunc(svc.TryoutRollouts(), d.stuckPastDeadline) ||
			d.stuckOnRollback(svc) && !d.service(svc.Name()).goalPublished(svc) {
			every = min(every, fleet.PermitLife/4)
		}
	}
	return every
}

// mayNeedTicks is false for a service that has no rollout under way, and of which the log and the hosts have been told everything.
func (d *durability) mayNeedTicks(svc *state.Service) bool {
	underWay := len(svc.Unsettled()) > 0 || slices.ContainsFunc(svc.Tryouts, d.hasUndurableEnding)
	unrecorded := svc.AcceptedIndex > d.State.DurableIndex() || svc.EndedIndex > d.durableIndex
	return underWay || unrecorded || !d.service(svc.Name()).goalPublished(svc)
}
