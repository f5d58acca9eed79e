package reconcile

import (
	"encoding/hex"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file takes the place of the usual rules while the host is assigned a release with run.once: see fleet/once.go. There is no
// restart, fallback or switch.

// A ticket is this agent's claim on a rollout's one start. It is never saved, so no later agent has it, whatever its disk says.
type ticket struct {
	rollout, text string
	drawn         time.Duration
}

func (rs *releases) runsOnce() bool { return rs.assigned.Release.GetRun().GetOnce() }

// permittedRun returns the run of the assigned release, or nil if none has been permitted yet.
func (rs *releases) permittedRun() *api.SingleRun {
	if run := rs.goal.SingleRun; run.GetId() == rs.assigned.Release.Rollout {
		return run
	}
	return nil
}

// hasTicket reports whether the one start is this agent's, and has yet to be ordered.
func (m *Machine) hasTicket() bool {
	run := m.permittedRun()
	return run != nil && m.ticket.rollout == run.Id && m.ticket.text == run.Ticket
}

// stopRunAt returns when the supervisor is to stop the program that this agent has a ticket for, or zero. The ticket was drawn after
// the rollout began and before the run was permitted. So that is no sooner than the deadline, and no later than the leader reckons.
func (m *Machine) stopRunAt() time.Duration {
	if !m.runsOnce() || m.permittedRun().GetAllowedMs() == 0 {
		return 0
	}
	return m.ticket.drawn + fleet.Millis(m.permittedRun().AllowedMs)
}

// programOfRun does not mistake an earlier rollout's program of the same release for this one's.
func (m *Machine) programOfRun() *api.Program {
	return m.program(func(p *api.Program) bool { return p.Release.GetRollout() == m.assigned.Release.Rollout })
}

// advanceOnce moves the host one step on: offer a ticket, start the program if that is chosen, and note how it ends. The program
// stays with the supervisor until the rollout has ended, so that a new agent finds its outcome there too.
func (m *Machine) advanceOnce() {
	r, p := m.assigned.Release, m.programOfRun()
	m.want, m.withoutPermit, m.standingIn, m.lost = r, false, false, nil
	m.reviewHome()
	m.reviewFolders()
	for _, earlier := range m.supervisor.Programs {
		if earlier != p && earlier.Phase != api.Program_PHASE_DRAINING {
			m.stop(earlier, "its rollout has ended")
		}
	}
	m.killOverdue()
	switch {
	case p != nil:
		m.noteStarted(r)
		m.noteOutcome(r, p)
		m.renewPermit(p)
	case m.hasTicket():
		before := m.lastProgram
		if m.start(); m.lastProgram != before {
			m.ticket = ticket{}
		}
	case m.permittedRun() == nil && m.ticket.rollout != r.Rollout && m.isReadyToRun(r):
		m.ticket = ticket{r.Rollout, hex.EncodeToString(m.Nonce()), m.now}
	}
}

// isReadyToRun reports whether nothing is known that would keep the host from starting the release at once.
func (m *Machine) isReadyToRun(r *api.Release) bool {
	idle := len(m.supervisor.Programs) == 0 && !m.supervisor.Exiting
	return idle && m.holds(r) && m.goalIsSaved()
}

func (m *Machine) noteOutcome(r *api.Release, p *api.Program) {
	switch record := m.record(r); {
	case p.Phase != api.Program_PHASE_ENDED || record.Done || record.Failed:
	case p.Done:
		m.edit(r).Done = true
	default:
		m.edit(r).Failed, record.LastFailure = true, p.Why
	}
}

// reportOnce adds to a report how the run stands. That it has failed is there already.
func (m *Machine) reportOnce(report *api.ServiceReport) {
	r := m.assigned.Release
	add := func(kind api.Fact_Kind, subject string) {
		report.Facts = append(report.Facts, &api.Fact{Kind: kind, Subject: subject})
	}
	switch record := m.record(r); {
	case record.GetDone():
		add(api.Fact_KIND_RUN_DONE, r.Rollout)
	case record.GetFailed():
		report.Trouble = fleet.Clip("it "+record.LastFailure, fleet.MaxTroubleBytes)
	case m.permittedRun() == nil:
		if m.ticket.rollout == r.Rollout {
			add(api.Fact_KIND_OFFERS_RUN, fleet.OfferOf(r.Rollout, m.ticket.text))
		}
	case !m.hasTicket() && m.supervisorIsCurrent() && m.programOfRun() == nil:
		add(api.Fact_KIND_RUN_LOST, r.Rollout)
		report.Trouble = "the host, its agent or its supervisor has gone down since the run was permitted, and has no record of its end"
	}
}

// reportRunGone tells the leader that nothing is left here of a run that has ended, so that the next need not wait for its time to be up.
func (m *Machine) reportRunGone(report *api.ServiceReport) {
	run := m.goal.SingleRun
	isAwaited := run.GetOverByFleetMs() != 0 && run.Result != api.SingleRun_RESULT_UNSPECIFIED && run.HostNumber == m.Host.GetNumber()
	if isAwaited && m.supervisorIsCurrent() && len(m.supervisor.GetPrograms()) == 0 && !m.supervisor.GetExiting() {
		report.Facts = append(report.Facts, &api.Fact{Kind: api.Fact_KIND_RUN_LOST, Subject: run.Id})
	}
}
