package leader

import (
	"time"

	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A term holds what all the parts of a Leader share.
type term struct {
	*rollout.Term
	cfg Config
	// begun means that the term's first command has been applied.
	begun bool

	durability             *durability
	intent                 *intent
	extension, longPermits *extension
	services               map[string]*service
	schedule               *schedule
	shortages              shortages
}

// termLeader implements rollout.Leader.
type termLeader struct{ term *term }

func (l termLeader) MayDecide() bool { return l.term.durability.mayDecide() }

func (l termLeader) GoalPublishedAt(service string) time.Duration {
	return l.term.service(service).permits.publishedAt
}

func (l termLeader) WakeAt(service string, at time.Duration) { l.term.schedule.ask(service, at) }

// Begun reports whether the term's first command has been applied. Until then the replicated state must not be shown.
func (t *term) Begun() bool { return t.begun }

func (t *term) sinceLastEntry() time.Duration { return t.Now() - fleet.Millis(t.State.Now().FleetMs) }

// MayMakeWay reports whether the term has outlasted the permits of earlier leaders, and has then had time to change goals. A run of
// shorter terms would withhold permits throughout, and change nothing.
func (t *term) MayMakeWay() bool {
	return t.Now() >= t.Began+drainTime(t.extension.inherited, t.longPermits.inherited)+fleet.PermitLife
}

func (t *term) service(name string) *service {
	if t.services[name] == nil {
		t.services[name] = newService(t, name)
	}
	return t.services[name]
}
