package reconcile

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// In a service with bounds, a host never stops a healthy program without a turn. A change that the leader orders comes with its turn. For a
// change that the host decides by itself, it asks for one.

// A turn is a host's wait to leave a release that has been rolled back.
type turn struct {
	program uint64        // the one that is left running meanwhile
	latest  time.Duration // when the host stops waiting, even if it hears nothing more from the controllers
	// firstDrainPermit is when the host got the first of its latest permits to drain.
	firstDrainPermit time.Duration
}

// A turnRequest is a host's wait to stop a program for a reason of its own.
type turnRequest struct {
	// program is the last for which the host has asked. The leader may since have given away the place that a turn for its data had, so
	// every later change of its data needs a request too.
	program uint64
	// isOpen is api.Fact_KIND_ASKS_FOR_TURN. isSpent says that the goal's grant has been used or passed up, and is about to be ended.
	isOpen, isSpent bool
}

// reviewTurnRequest must follow the choice of the wanted release.
func (m *Machine) reviewTurnRequest() {
	needsTurn, r := m.needsOwnTurn(m.serving()), &m.request
	if needsTurn {
		r.program = m.serving().Id
	}
	couldUseIt := needsTurn && m.holds(m.want) && m.dataTrouble(m.want) == nil
	r.isOpen = couldUseIt && !(r.isSpent && m.isGranted())
	r.isSpent = m.isGranted() && !r.isOpen
}

func (m *Machine) isGranted() bool { return fleet.Lists(m.goal.GetAskedTurns().GetGranted(), m.Host) }

// needsOwnTurn reports whether the serving program, which may be nil, is to be stopped for a reason for which the leader has given no turn.
func (m *Machine) needsOwnTurn(p *api.Program) bool {
	if m.goal.GetAskedTurns() == nil || fleet.IsCanaryGroup(m.assigned.Group) || m.want == nil || !p.GetHealthy() || !m.exclusive(p.Release, m.want) {
		return false
	}
	switch {
	case runs(p, m.want) || m.isHeldBack(p):
		return m.isOutdated(p) && !m.hasTurnForData(p)
	case m.leavesStandIn(p):
		return true
	}
	triesStableAgain := m.want == m.assigned.Release && !m.hasCandidate() && m.gaveUp(m.want)
	return triesStableAgain && includes(m.good(), p.Release)
}

func (m *Machine) leavesStandIn(p *api.Program) bool {
	return p.Id == m.standInProgram && !runs(p, m.want) && includes(m.good(), p.Release)
}

// turnFacts has api.Fact_KIND_ASKS_FOR_TURN while a request is open.
func (m *Machine) turnFacts() []*api.Fact {
	switch p := m.serving(); {
	case !m.request.isOpen || p.GetId() != m.request.program:
		return nil
	case m.leavesStandIn(p):
		return []*api.Fact{{Kind: api.Fact_KIND_ASKS_FOR_TURN, Subject: fleet.ForAnyRelease}}
	}
	return []*api.Fact{{Kind: api.Fact_KIND_ASKS_FOR_TURN}}
}

// hasTurnForData reports whether some data for which a program is outdated has been given a turn that still stands.
func (m *Machine) hasTurnForData(p *api.Program) bool {
	mayHaveAsked := p.Id == m.request.program || time.Duration(p.StartedNs) < m.startedAt // An earlier agent has saved no request.
	return !mayHaveAsked && slices.ContainsFunc(p.Data, func(v *api.DataVersion) bool {
		o := m.offer(p.Release, v.Name)
		return o.InTurn && v.Service == o.Version.Service && v.Failure == "" && m.mustReplaceFor(p, v)
	})
}

// awaitsTurn reports whether to leave the serving program as it is for now.
func (m *Machine) awaitsTurn() bool {
	p := m.serving()
	if m.needsOwnTurn(p) && !(m.request.isOpen && m.isGranted()) {
		return true
	}
	return !m.isOutdated(p) && m.isHeldBack(p)
}

// isHeldBack reports whether the host is deferred, or its program is of a rolled-back release whose hosts go back a few at a time. Such a
// program is never started again, and its first fault ends the wait.
func (m *Machine) isHeldBack(p *api.Program) bool {
	if m.isDeferred(p) {
		return true
	}
	if !p.GetHealthy() || faulty(p) && !m.mustKeepItsShardUp(p) || !slices.Contains(m.assigned.Leaving, p.Release.GetId()) {
		return false
	}
	if m.turn.program != p.Id {
		m.turn = turn{program: p.Id, latest: m.now + fleet.Millis(m.assigned.LeaveWithinMs)}
	}
	return !m.reached(m.turn.latest)
}

// AssignedRelease returns what the goal assigns, whether or not the host is trying to run that. It may be nil.
func (m *Machine) AssignedRelease() *api.Release { return m.assigned.Release }

// IsToWait reports whether the leader has yet to give the host a turn for what it is assigned, or has taken that back.
func (m *Machine) IsToWait() bool {
	return len(m.assigned.Leaving) > 0 || fleet.Deferred(m.goal, m.Host)
}
