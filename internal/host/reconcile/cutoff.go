package reconcile

import (
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host that has nothing healthy and gets no permit goes through three stages. After fleet.SearchAfter it asks other
// relays too (see Search). After fleet.CutOffAfter it starts its stand-in, if that has a permit. If nothing has, and the
// search is over or fleet.CutOffAtLatest has passed, the host is cut off and starts its last good build without one.

// Searched says whether the host's Search is done.
func (m *Machine) Searched(done bool) { m.permits.searched = done }

// askedInVain is how long the host has been asking without getting a permit, or being told that the goal is about to
// change.
func (m *Machine) askedInVain() time.Duration {
	if !m.permits.waiting {
		return 0
	}
	return m.permits.askedAt - m.permits.inVainSince
}

// downTooLong reports whether the host has had nothing healthy for so long that it must stop waiting, whatever the reason.
func (m *Machine) downTooLong() bool {
	return m.permits.waiting && m.reached(m.permits.downSince+fleet.CutOffAtLatest)
}

// waitedTooLong reports whether the host has waited long enough for a permit for its target. Time in which it was healthy
// does not count, because it then asked neither for a stand-in nor in other regions.
func (m *Machine) waitedTooLong() bool {
	return min(m.askedInVain(), m.permits.askedAt-m.permits.downSince) >= fleet.CutOffAfter || m.downTooLong()
}

// cutOff reports whether the host can get no permit for anything, from anywhere. A permit for the stand-in shows that it could, even if
// the goal changed before that was used.
func (m *Machine) cutOff() bool {
	p := &m.permits
	searchedInVain := p.searched && m.askedInVain() >= fleet.CutOffAfter && p.askedAt >= p.standInUntil
	return m.waitedTooLong() && (searchedInVain || m.downTooLong() && m.reached(p.standInUntil-fleet.CutOffAfter+fleet.CutOffAtLatest))
}

func (m *Machine) standInPermitted() bool { return m.now < m.permits.standInUntil }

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

// NeedsAnotherRelay reports whether the host should move to another relay, because clients are waiting for a permit that does
// not come.
func (m *Machine) NeedsAnotherRelay() bool { return !m.served() && m.waitIsUnusual() }

// waitIsUnusual reports whether the host has waited for a permit for longer than a working relay would explain.
func (m *Machine) waitIsUnusual() bool {
	return m.askedInVain() >= fleet.SearchAfter+2*m.permits.fanInDelay()
}

// whyNoPermit completes "waiting for a permit, but".
func (m *Machine) whyNoPermit() string {
	if p := &m.permits; p.answeredAt > p.inVainSince && m.now-p.answeredAt < 2*maxAskBackoff {
		return "the leader's answers come too late or permit nothing"
	}
	return "no controller answers"
}
