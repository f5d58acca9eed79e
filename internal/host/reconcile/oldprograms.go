package reconcile

import (
	"fmt"
	"strconv"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A program with data is killed only after a drain that its service's file states. Otherwise it becomes overdue, and the host waits for it.

// A sentDrain is an order that is not to be repeated.
type sentDrain struct {
	ms, adoptedNs int64
	stated        bool
}

// passOnDrain gives older programs the drain of the assigned release, so that a new drain counts in the rollout that brings it. A file that
// has not been rolled out counts only if it comes during a wait that has no end, or once the host has left the service.
func (m *Machine) passOnDrain() {
	if m.newDrain {
		m.newDrain, m.givenFilesDrain = false, map[uint64]bool{}
		for _, p := range m.supervisor.Programs {
			stopping := p.Phase == api.Program_PHASE_DRAINING || p.DrainBeganNs != 0
			m.givenFilesDrain[p.Id] = stopping && !fleet.DrainOf(p.Release).Stated || !fleet.Member(m.goal, m.Host)
		}
	}
	sent := map[uint64]sentDrain{}
	for _, p := range m.supervisor.Programs {
		has, wanted := fleet.DrainFor(p), fleet.DrainOf(p.Release)
		if p.Phase == api.Program_PHASE_DRAINING {
			wanted = has // An abort takes no time from a program that is saving.
		}
		if newer := fleet.DrainOf(m.assigned.Release); newer.SettingsRevision > wanted.SettingsRevision {
			wanted = newer
		}
		if stated := m.goal.StatedDrainMs; stated != 0 && fleet.HasData(p) && m.givenFilesDrain[p.Id] {
			wanted = &api.Drain{Ms: stated, Stated: true, SettingsRevision: wanted.SettingsRevision}
		}
		if m.goal.Service == fleet.AgentService || wanted.Ms == has.Ms && wanted.Stated == has.Stated {
			continue
		}
		if sent[p.Id] = (sentDrain{wanted.Ms, p.AdoptedNs, wanted.Stated}); sent[p.Id] != m.sentDrains[p.Id] {
			m.order(fmt.Sprintf("give %s a drain of %v: the assigned settings have that", name(p.Release), fleet.Millis(wanted.Ms)),
				&api.SupervisorOrder{Order: &api.SupervisorOrder_SetDrain{SetDrain: &api.SetDrain{Program: p.Id, Drain: wanted}}})
		}
	}
	m.sentDrains = sent
}

// killOverdue ends the wait if the file has since come to state a drain, and that has passed. It is needed during an upgrade: a supervisor
// that ignores passOnDrain cannot be replaced while it waits.
func (m *Machine) killOverdue() {
	newer, p := m.assigned.Release, m.program((*api.Program).GetOverdue)
	if p == nil || newer.GetSettingsRevision() <= p.Release.GetSettingsRevision() {
		return
	}
	statesDrain := fleet.KeepsData(newer.Run) && fleet.DrainOf(newer).Stated
	if statesDrain && m.reached(time.Duration(p.DrainBeganNs)+fleet.Millis(newer.Run.DrainMs)) {
		m.order("kill "+name(p.Release)+": it has outlasted the drain that newer settings state", &api.SupervisorOrder{
			Order: &api.SupervisorOrder_Kill{Kill: p.Id},
		})
	}
}

// oldProgramFacts says what has become of the programs that were told to stop. One that is draining goes unsaid, since every switch has that.
func (ps *programs) oldProgramFacts() (facts []*api.Fact) {
	if ps.supervisor.GetHasKilled() {
		facts = append(facts, &api.Fact{Kind: api.Fact_KIND_KILLED})
	}
	if ps.supervisor.GetHasFailedToStop() {
		facts = append(facts, &api.Fact{Kind: api.Fact_KIND_FAILED_TO_STOP})
	}
	if ps.overdueTrouble() != "" {
		facts = append(facts, &api.Fact{Kind: api.Fact_KIND_AWAITS_EXIT})
	}
	draining, answers := 0, false
	for _, p := range ps.supervisor.GetPrograms() {
		if p.Phase == api.Program_PHASE_DRAINING {
			draining++
			answers = answers || fleet.KeepsConnections(p.Release.GetRun())
		}
	}
	if answers {
		facts = append(facts, &api.Fact{Kind: api.Fact_KIND_OLD_PROGRAM_ANSWERS})
	}
	if draining > 1 {
		facts = append(facts, &api.Fact{Kind: api.Fact_KIND_DRAINING, Subject: strconv.Itoa(draining)})
	}
	return facts
}

func (ps *programs) overdueTrouble() string {
	p := ps.program((*api.Program).GetOverdue)
	if p == nil {
		return ""
	}
	return fmt.Sprintf("waiting for %s (process %d) to exit: it has data, and run.drain sets no limit", name(p.Release), p.Pid)
}

// awaitsRoom reports whether a candidate must wait for old programs to exit. The supervisor would refuse it, and that would count as a failure.
func (m *Machine) awaitsRoom(r *api.Release) bool {
	draining := 0
	for _, p := range m.supervisor.GetPrograms() {
		if p.Phase == api.Program_PHASE_DRAINING && (fleet.HasData(p) || r.GetRun().GetMaxDraining() == 0) {
			draining++
		}
	}
	return r != nil && draining > fleet.MaxDraining(r.Run) && !includes(m.good(), r)
}
