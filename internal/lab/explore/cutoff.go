package explore

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// A host may do without a permit only if it has had none for unpermittedFor. If the leader has told it to wait for a
	// change of goal in that time, it must have had none for deferredFor.
	unpermittedFor, deferredFor = 5 * time.Second, 17 * time.Second
	// worthUsing is how much of a permit must be left when it arrives, for the judge to hold it against the host.
	worthUsing = 200 * ms
)

// A permitLog is the judge's own record of what an agent has asked for, and been told.
type permitLog struct {
	asks []loggedAsk
	// permittedAt is when a permit last came that the host could use, or else when the agent started.
	permittedAt time.Duration
	// toldToWaitAt is when the leader last said that the goal was about to change.
	toldToWaitAt time.Duration
}

type loggedAsk struct {
	*api.Ask
	at time.Duration
}

func (l *permitLog) asked(now time.Duration, ask *api.Ask) {
	l.asks = slices.DeleteFunc(l.asks, func(a loggedAsk) bool { return now-a.at > fleet.ExtendedPermitLife })
	l.asks = append(l.asks, loggedAsk{ask, now})
}

func (l *permitLog) answered(now time.Duration, nonce []byte, grant *api.Grant, goal *api.Goal) {
	if len(grant.Changing) > 0 {
		l.toldToWaitAt = now
	}
	for _, a := range l.asks {
		life := max(fleet.Life(grant, goal, fleet.ScopeOf(a.Activation)), fleet.Life(grant, goal, fleet.ScopeOf(a.StandIn)))
		if slices.Equal(a.Nonce, nonce) && now+worthUsing < a.at+life {
			l.permittedAt = now
		}
	}
}

// cutOff reports whether P4's exception is open to a host that has nothing healthy.
func (l *permitLog) cutOff(now time.Duration) bool {
	if now-l.toldToWaitAt < unpermittedFor {
		return now-l.permittedAt >= deferredFor
	}
	return now-l.permittedAt >= unpermittedFor
}
