package reconcile

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A build can take its host down, and with it all that the agent knew. So a host saves that a candidate is running before it starts
// one, and an agent that finds this and no such program counts a failure. A power cut looks the same. So the first such loss only
// starts the bake again, the second counts against the candidate if another host has had two as well, and the third makes
// the host give up.

// hostLoss is what an agent knows of the candidate's Record.Running.
type hostLoss struct {
	checked bool // the agent has compared the record with what it found running
	// startsBy is when the host will have started the candidate, if it is about to.
	startsBy time.Duration
}

// mustSaveRunning is the last step before a start. It reports whether the start must wait for a save. Agents are left out, since the
// launcher keeps such a record of them.
func (m *Machine) mustSaveRunning(r *api.Release) bool {
	if r != m.assigned.Release || !m.hasCandidate() || m.goal.Service == fleet.AgentService {
		return false
	}
	m.hostLoss.startsBy = m.now + diskPatience + fleet.PermitLife
	if m.record(r).GetRunning() {
		return false
	}
	m.edit(r).Running = true
	return m.disk.err == nil
}

// reviewRunning counts a loss of the host, and notes when the candidate has stopped running.
func (m *Machine) reviewRunning() {
	r, agentIsNew := m.assigned.Release, !m.hostLoss.checked
	m.hostLoss.checked = true
	if !m.record(r).GetRunning() || m.program(func(p *api.Program) bool { return runs(p, r) }) != nil {
		return
	}
	if agentIsNew && m.hasCandidate() && m.serving() == nil {
		m.noteHostLoss(r)
	}
	if m.reached(m.hostLoss.startsBy) {
		m.edit(r).Running = false
	}
}

func (m *Machine) noteHostLoss(r *api.Release) {
	record := m.edit(r)
	record.Failures++
	noteExcusedRun(record)
	if record.HostLosses++; record.HostLosses == 1 && m.onlyWatches(r) {
		endSecondLookInDoubt(record)
	}
	if record.HostLosses == 1 || record.GaveUp {
		return
	}
	now := int64(m.now)
	record.Strikes = max(record.Strikes, record.HostLosses-1)
	m.strike(r, &api.Program{Release: r, Fault: api.Program_FAULT_CRASHED, StartedNs: now, ReadyNs: now, FaultNs: now},
		"was running when the host went down, and not for the first time")
	record.Rounds, record.StartupMs = max(record.Rounds, 2), 0
}
