package reconcile

import (
	"slices"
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
	// during has the rollouts that were under way when the host last went down, as far as it knew.
	during []string
}

// mustSaveRunning is the last step before a start. It reports whether the start must wait for a save. Agents are left out, since the
// launcher keeps such a record of them.
func (f *failures) mustSaveRunning(r *api.Release) bool {
	if r != f.assigned.Release || !f.hasCandidate() || f.goal.Service == fleet.AgentService {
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
	if agentIsNew && f.serving() == nil && len(f.memory.Records) > 0 {
		f.hostLoss.during = rolloutsUnderWay(f.goal)
	}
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

func rolloutsUnderWay(goal *api.Goal) (ids []string) {
	for _, a := range goal.Assignments {
		if a.BakeMs > 0 && fleet.HasCandidate(goal, a) && !slices.Contains(ids, a.Release.Rollout) {
			ids = append(ids, a.Release.Rollout)
		}
	}
	return ids
}

// hostLossFacts lets the leader compare the losses that follow a bake with those that the fleet has anyway.
func (f *failures) hostLossFacts() (facts []*api.Fact) {
	for _, id := range rolloutsUnderWay(f.goal) {
		if f.record(&api.Release{Rollout: id}).GetLostAfterBake() {
			facts = append(facts, &api.Fact{Kind: api.Fact_KIND_WENT_DOWN_AFTER_BAKE, Subject: id})
		} else if slices.Contains(f.hostLoss.during, id) {
			facts = append(facts, &api.Fact{Kind: api.Fact_KIND_WENT_DOWN_BEFORE_BAKE, Subject: id})
		}
	}
	return facts
}

func (f *failures) noteHostLoss(r *api.Release) {
	record := f.edit(r)
	record.LostAfterBake = record.LostAfterBake || record.ServedBakeMs > 0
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
