package reconcile

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A build can take its host down, and with it all that the agent knew. So a host saves that a candidate is running before it starts
// one, and an agent that finds this and no such program counts a failure. A power cut looks the same. So the first such loss only
// starts an unfinished bake again, the second counts against the candidate if another host has had two as well, and the third
// makes the host give up.

// hostLoss is what an agent knows of the candidate's Record.Running.
type hostLoss struct {
	checked bool // the agent has compared the record with what it found running
	// startsBy is when the host will have started the candidate, if it is about to.
	startsBy time.Duration
}

// mustSaveRunning is the last step before a start. It reports whether the start must wait for a save. Agents are left out, since the
// launcher keeps such a record of them. So is data, which an agent that has only restarted may not find in use.
func (f *failures) mustSaveRunning(r *api.Release) bool {
	if r != f.assigned.Release || !f.hasCandidate() || f.goal.Service == fleet.AgentService || fleet.IsDataService(r.Run) {
		return false
	}
	f.hostLoss.startsBy = f.now + diskPatience + fleet.PermitLife
	if f.record(r).GetRunning() {
		return false
	}
	f.edit(r).Running = true
	return f.disk.err == nil
}

// reviewRunning counts a loss of the host, and notes when the candidate has stopped running.
func (f *failures) reviewRunning() {
	r, agentIsNew := f.assigned.Release, !f.hostLoss.checked
	f.hostLoss.checked = true
	if !f.record(r).GetRunning() || f.program(func(p *api.Program) bool { return runs(p, r) }) != nil {
		return
	}
	if agentIsNew && f.hasCandidate() && f.serving() == nil {
		f.noteHostLoss(r)
	}
	if f.reached(f.hostLoss.startsBy) {
		f.edit(r).Running = false
	}
}

func (f *failures) noteHostLoss(r *api.Release) {
	record := f.edit(r)
	record.Failures++
	noteExcusedRun(record)
	if record.HostLosses++; record.HostLosses == 1 && f.onlyWatches(r) {
		endSecondLookInDoubt(record)
	}
	if record.HostLosses == 1 || record.GaveUp {
		return
	}
	f.voidBake(r)
	now := int64(f.now)
	record.Strikes = max(record.Strikes, record.HostLosses-1)
	f.strike(r, &api.Program{Release: r, Fault: api.Program_FAULT_CRASHED, StartedNs: now, ReadyNs: now, FaultNs: now},
		"was running when the host went down, and not for the first time")
	record.Rounds, record.StartupMs = max(record.Rounds, 2), 0
}
