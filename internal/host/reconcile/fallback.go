package reconcile

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A candidate may have failed only because something that every release needs is down. So a host that gives up on one tells the
// leader how the next fresh start of the fallback goes. Usually it makes that start anyway. If the old program has never stopped
// serving, the host starts a spare one beside it. A spare gets no traffic and is stopped as soon as it is ready, and its failure
// does not count against the release. A host that has trouble of its own with the fallback cannot tell, and says so.

// owesFallbackCheck reports whether the host has given up on its candidate, and does not know yet whether the fallback starts.
func (m *Machine) owesFallbackCheck() bool {
	record := m.record(m.assigned.Release)
	return m.hasCandidate() && record.GetGaveUp() && record.Fallback == api.Record_FALLBACK_UNSPECIFIED
}

// checksFallback reports whether the program is a fresh one of the fallback, whose start the leader is waiting to hear of.
func (m *Machine) checksFallback(p *api.Program) bool {
	return m.owesFallbackCheck() && runs(p, m.assigned.Fallback) && !slices.Contains(m.record(m.assigned.Release).EarlierPrograms, p.Id)
}

func startedWell(p *api.Program) bool { return p.ReadyNs != 0 && !p.Unchecked }

// answerForFallback records how a program's start went, if that is the check which the host owes.
func (m *Machine) answerForFallback(p *api.Program, answer api.Record_Fallback) {
	if !m.checksFallback(p) {
		return
	}
	if startedWell(p) {
		answer = api.Record_FALLBACK_STARTS
	}
	m.edit(m.assigned.Release).Fallback = answer
}

// reviewFallbackCheck ends the check if a fresh program has got ready, or if the check cannot be made. A start that fails is
// left to countFailures, which finds out whether the host is to blame.
func (m *Machine) reviewFallbackCheck() {
	if !m.owesFallbackCheck() {
		return
	}
	ready := m.program(func(p *api.Program) bool { return m.checksFallback(p) && startedWell(p) })
	if ready != nil || m.assigned.Fallback == nil {
		m.edit(m.assigned.Release).Fallback = api.Record_FALLBACK_STARTS
	} else if m.served() && m.program(m.checksFallback) == nil && m.cannotCheckFallback() {
		m.edit(m.assigned.Release).Fallback = api.Record_FALLBACK_UNKNOWN
	}
}

// cannotCheckFallback reports whether the host has a reason of its own not to start the fallback while the old program serves.
func (m *Machine) cannotCheckFallback() bool {
	fallback, old := m.assigned.Fallback, m.serving()
	c := m.verificationOf(fallback.Build)
	unreadable := c != nil && c.err != nil && !c.running && c.began >= m.failedAt[m.assigned.Release.Rollout]
	staysAlone := old == m.liveProgram(fallback) && exclusive(old.Release, fallback)
	return m.lacks(fallback) || unreadable || staysAlone
}

// needsSpare reports whether the check needs a second program of the fallback. Canaries start none, because a trial does that job.
func (m *Machine) needsSpare() bool {
	old := m.serving()
	return m.owesFallbackCheck() && old != nil && old == m.liveProgram(m.assigned.Fallback) &&
		m.program(m.checksFallback) == nil && !fleet.IsCanaryGroup(m.assigned.Group)
}

// isSpare reports whether the program was started beside one of the same release that still serves without a fault.
func (m *Machine) isSpare(p *api.Program) bool {
	old := m.serving()
	return runs(old, p.Release) && !faulty(old) && old.Id < p.Id
}
