package reconcile

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A turn is a host's wait to leave a release that has been rolled back.
type turn struct {
	program uint64        // the one that is left running meanwhile
	latest  time.Duration // when the host stops waiting, even if it hears nothing more from the controllers
}

// awaitsTurn reports whether to leave a healthy program serving for now, because only a few hosts may switch at a time. One of a rolled-back
// release is never started again. Its first fault ends the wait, unless it has recovered and replacing it would be an outage.
func (m *Machine) awaitsTurn() bool {
	p := m.serving()
	if !p.GetHealthy() || runs(p, m.want) {
		return false
	}
	if deferral := m.goal.Deferral; deferral != nil && fleet.Deferred(m.goal, m.Host) {
		if m.isCopyOfGood(p.Release) || slices.Contains(deferral.Releases, p.Release.GetId()) {
			return true
		}
	}
	if (faulty(p) && !exclusive(p.Release, m.want)) || !slices.Contains(m.assigned.Leaving, p.Release.GetId()) {
		return false
	}
	if m.turn.program != p.Id {
		m.turn = turn{program: p.Id, latest: m.now + fleet.Millis(m.assigned.LeaveWithinMs)}
	}
	return !m.reached(m.turn.latest)
}

// mayDrain reports whether a host that is to run nothing may stop its program. A turn to drain can be taken back, so it takes a permit.
// The first one does not count: a host that has been away gets it before the leader has seen that the program is still up.
func (m *Machine) mayDrain(p *api.Program) bool {
	if m.assigned.Group != fleet.DrainedGroup || !p.Healthy {
		return true
	}
	if !m.reached(m.firstDrainPermit + fleet.ReportEvery) {
		return false
	}
	if _, permitted := m.permit(&api.Release{}); !permitted {
		return false
	}
	if p.StopAnnouncedNs == 0 && (m.firstDrainPermit == 0 || m.now > m.firstDrainPermit+2*fleet.ExtendedPermitLife) {
		m.firstDrainPermit = m.now
		m.permits.discard()
		return m.reached(m.firstDrainPermit + fleet.ReportEvery)
	}
	return true
}
