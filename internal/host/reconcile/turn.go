package reconcile

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A turn is a host's wait to leave a release that has been rolled back.
type turn struct {
	program uint64        // the one that is left running meanwhile
	latest  time.Duration // when the host stops waiting, even if it hears nothing more from the controllers
	// firstDrainPermit is when the host got the first of its latest permits to drain.
	firstDrainPermit time.Duration
}

// awaitsTurn reports whether to leave a program of a rolled-back release serving for now, because the rollback moves only a
// few hosts at a time. Such a program is never started again, and its first fault ends the wait. A deferred host waits too.
func (m *Machine) awaitsTurn() bool {
	p := m.serving()
	if m.isOutdated(p) {
		return false // The host has had a turn for its data.
	}
	if m.isDeferred(p) {
		return true
	}
	if !p.GetHealthy() || faulty(p) && !m.mustKeepItsShardUp(p) || !slices.Contains(m.assigned.Leaving, p.Release.GetId()) {
		return false
	}
	if m.turn.program != p.Id {
		m.turn = turn{program: p.Id, latest: m.now + fleet.Millis(m.assigned.LeaveWithinMs)}
	}
	return !m.reached(m.turn.latest)
}
