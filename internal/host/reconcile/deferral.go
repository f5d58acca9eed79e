package reconcile

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// isDeferred reports whether the serving program, which may be nil, must stay until the leader gives this host a turn.
func (m *Machine) isDeferred(p *api.Program) bool {
	deferral := m.goal.GetDeferral()
	if deferral == nil || !p.GetHealthy() || runs(p, m.want) || !fleet.Deferred(m.goal, m.Host) {
		return false
	}
	// The leader goes by the same list. If the host kept more than that, the two would wait for each other.
	stable, fallback := fleet.Good(m.goal, m.assigned)
	return slices.Contains(append([]string{stable.GetId(), fallback.GetId()}, deferral.Releases...), p.Release.GetId())
}

// mustKeepItsShardUp reports whether a program that has had a fault, and has recovered, still waits for its turn. The leader counts on
// it, and to replace it would be an outage.
func (m *Machine) mustKeepItsShardUp(p *api.Program) bool {
	return fleet.KeepsReplicas(m.goal.GetRunningPolicy()) && m.exclusive(p.Release, m.want)
}

// mayDrain reports whether a host that is to run nothing may stop its program. A turn to drain can be taken back, so it takes a permit.
// The first one does not count: a host that has been away gets it before the leader has seen that the program is still up.
func (m *Machine) mayDrain(p *api.Program) bool {
	if m.assigned.Group != fleet.DrainedGroup || !p.Healthy {
		return true
	}
	if !m.reached(m.turn.firstDrainPermit + fleet.ReportEvery) {
		return false
	}
	if _, permitted := m.permit(&api.Release{}); !permitted {
		return false
	}
	if p.StopAnnouncedNs == 0 && (m.turn.firstDrainPermit == 0 || m.now > m.turn.firstDrainPermit+2*fleet.ExtendedPermitLife) {
		m.turn.firstDrainPermit = m.now
		m.permits.discard()
		return m.reached(m.turn.firstDrainPermit + fleet.ReportEvery)
	}
	return true
}
