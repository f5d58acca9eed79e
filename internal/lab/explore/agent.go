package explore

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// A host may do without a permit only if it has asked for one in vain for unpermittedFor. If the leader has told it to
	// wait for a change of goal in that time, it must have asked for deferredFor.
	unpermittedFor, deferredFor = 5 * time.Second, 17 * time.Second
	// worthUsing is how much of a permit must be left when it arrives, for the checker to hold it against the host.
	worthUsing = 200 * ms
)

// An agentRecord is the checker's own record of what one agent has asked for and been told. It is that agent's tracer.
type agentRecord struct {
	host *host
	// goal is the newest that the agent has adopted.
	goal *api.Goal
	// answeredAt is when one of its asks was last answered, or else when it started.
	answeredAt time.Duration

	asks []loggedAsk
	// waiting is true from an ask until a permit comes that the host could use, and waitingSince is when that ask was made.
	waiting      bool
	waitingSince time.Duration
	// toldToWaitAt is when the leader last said that the goal was about to change.
	toldToWaitAt time.Duration
}

type loggedAsk struct {
	*api.Ask
	at time.Duration
}

func (r *agentRecord) GoalAdopted(goal *api.Goal) {
	if h := r.host; goal.Epoch < r.goal.GetEpoch() {
		h.w.violate("P4", "%s went back from epoch %d to %d", h.Name, r.goal.Epoch, goal.Epoch)
	}
	r.goal = goal
}

func (r *agentRecord) Asked(ask *api.Ask) { r.asked(r.host.w.now(), ask) }

func (r *agentRecord) asked(now time.Duration, ask *api.Ask) {
	if !r.waiting {
		r.waiting, r.waitingSince = true, now
	}
	r.asks = slices.DeleteFunc(r.asks, func(a loggedAsk) bool { return now-a.at > fleet.LongPermitLife })
	r.asks = append(r.asks, loggedAsk{ask, now})
}

func (r *agentRecord) Answered(permit *api.Permit, grant *api.Grant) {
	r.answered(r.host.w.now(), permit, grant)
}

func (r *agentRecord) answered(now time.Duration, permit *api.Permit, grant *api.Grant) {
	goal := r.goal
	r.answeredAt = now
	if len(grant.Changing) > 0 {
		r.toldToWaitAt = now
	}
	for _, a := range r.asks {
		life := max(fleet.Life(grant, goal, fleet.ScopeOf(a.Activation)), fleet.Life(grant, goal, fleet.ScopeOf(a.StandIn)))
		// A permit for the group that the host was in when it asked is of no use in another.
		if slices.Equal(a.Nonce, permit.Nonce) && a.Activation.Group == r.asks[len(r.asks)-1].Activation.Group && now+worthUsing < a.at+life {
			r.waiting = false
		}
	}
}

// cutOff reports whether a host that has nothing healthy may start its last good build without a permit, as P4 allows.
func (r *agentRecord) cutOff(now time.Duration) bool {
	if now-r.toldToWaitAt < unpermittedFor {
		return r.waiting && now-r.waitingSince >= deferredFor
	}
	return r.waiting && now-r.waitingSince >= unpermittedFor
}
