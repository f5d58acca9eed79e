package reconcile

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// choose decides which release the host should be running. That is its target, unless nothing healthy is serving and
// either no permit comes for the target or its build does not arrive. The host then falls back on its last good build.
func (m *Machine) choose() {
	wasStandingIn := m.standingIn
	target := m.target()
	m.want = target
	m.withoutPermit, m.standingIn, m.leftBehind = false, false, nil
	if target == nil || m.served() {
		return
	}
	good := m.lastGood()
	if good == nil {
		return
	}
	if m.cutOff() {
		m.want, m.withoutPermit = good, true
		m.permit(target) // The host goes on asking, to learn when the controllers are back.
		return
	}
	if m.standIn(target) == nil {
		if good.Id != m.assigned.Release.GetId() && m.fetchedTooLong(target) {
			m.leftBehind = good // The leader has the goal name it, if it is still good.
		}
		return
	}
	begin := m.fetchedTooLong(target) || (m.standInPermitted() && (m.waitedTooLong() || m.liveProgram(good) != nil))
	// The host stays with a stand-in until it serves. Otherwise permits that come and go could keep it down for good.
	persist := wasStandingIn && !m.gaveUp(good)
	if begin || persist {
		m.want, m.standingIn = good, true
	}
}

// fetchedTooLong reports whether the host has had nothing healthy for so long that it must stop waiting for r's build.
func (m *Machine) fetchedTooLong(r *api.Release) bool {
	return m.lacks(r) && m.reached(max(m.startedAt, m.servedUntil)+fleet.CutOffAtLatest)
}

// Need says what the service wants of the host's Search.
func (m *Machine) Need() Need {
	switch {
	case m.want == nil || m.served() || !m.mayHaveLastGood():
		return NeedsNothing
	case m.askedInVain() >= fleet.SearchAfter+m.permits.fanInDelay():
		return NeedsMoreRelays
	}
	return NeedsItsRelays
}
