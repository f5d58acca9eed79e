package reconcile

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// advance takes the next step of the story: verify, get a permit, start, wait, switch. The supervisor drains.
func (m *Machine) advance() {
	m.choose()
	m.clearAway()
	m.readAhead()
	if m.want == nil {
		m.shutDown()
		return
	}

	p := m.coming(m.want)
	if p != nil {
		m.noteStarted(m.want)
	}
	switch p.GetPhase() {
	case api.Program_PHASE_UNSPECIFIED:
		m.start()
	case api.Program_PHASE_STARTING:
	case api.Program_PHASE_READY:
		m.switchTo(p)
	case api.Program_PHASE_SERVING:
		m.noteServing(m.want, p)
	}
}

// choose settles which release the host is to be running.
func (m *Machine) choose() {
	target, wasStandingIn := m.target(), m.standingIn
	m.want, m.excepted, m.standingIn = target, false, false
	if target == nil || m.served() {
		return
	}
	switch good := m.lastGood(); {
	case good == nil:
	case m.cutOff():
		m.want, m.excepted = good, true
		m.permit(target) // so as to learn when the controllers are back
	case m.standIn(target) == nil:
	case m.standInPermitted() && (m.starved() || m.coming(good) != nil), wasStandingIn && !m.record(good).GetGaveUp():
		// Once chosen, it is seen through. Or permits that come and go would keep the host from ever serving.
		m.want, m.standingIn = good, true
	}
}

// standIn returns what a host with nothing healthy would start, with a permit, if it could get none for this release. That
// is its last good build, if the goal names that as the host's fallback. It happens on a link that is too slow for a
// candidate's permits.
func (m *Machine) standIn(r *api.Release) *api.Release {
	if fallback := m.assigned.Fallback; !m.served() && fallback != nil && fallback.Id != r.Id && fallback == m.lastGood() {
		return fallback
	}
	return nil
}

// clearAway stops every program but the one that serves and the one that is to.
func (m *Machine) clearAway() {
	for _, p := range m.supervisor.Programs {
		switch {
		case p.Phase == api.Program_PHASE_SERVING || p.Phase == api.Program_PHASE_DRAINING:
		case faulty(p):
			// The supervisor's list is the only evidence until the record is saved.
			if m.judged(p) && !m.disk.saving {
				m.stop(p, "it "+p.Why)
			}
		case !runs(p, m.want):
			m.stop(p, "it is no longer wanted")
		}
	}
}

func (m *Machine) stop(p *api.Program, why string) {
	m.order("stop "+name(p.Release)+": "+why, &api.SupervisorOrder{Order: &api.SupervisorOrder_Stop{Stop: p.Id}})
}

func (m *Machine) shutDown() {
	switch p := m.serving(); {
	case !m.settled():
	case p != nil:
		m.stop(p, "the goal assigns nothing to this host")
	case m.supervisorInUse && len(m.supervisor.Programs) == 0:
		m.supervisorInUse = false
		m.order("give up the port: nothing is left to run", &api.SupervisorOrder{Order: &api.SupervisorOrder_Exit{Exit: true}})
	}
}

func (m *Machine) start() {
	r := m.want
	if !m.Holding(r.Build).Whole || !m.reached(m.retryAt(r)) {
		// No permit is needed yet, but a host with nothing running must find out whether it is cut off.
		if !m.served() && !m.excepted && m.lastGood() != nil {
			m.permit(r)
		}
		return
	}
	if m.awaitsExit(r) {
		return
	}

	// The permit is asked for while the build is verified. A verification that goes stale waiting is repeated only when
	// there is a permit, or a host that is cut off would read its disk for ever.
	ends, permitted := m.mayActivate(r)
	c := m.check(r.Build)
	if c == nil || c.err != nil || c.running || m.now > c.expires {
		if c == nil || permitted {
			m.verify(r.Build, "it is about to be started")
		}
		return
	}
	unjudged := m.program(func(p *api.Program) bool { return runs(p, r) && faulty(p) && !m.judged(p) })
	if !permitted || !m.settled() || unjudged != nil || m.mustRecheck(r.Build) {
		return
	}

	if old := m.serving(); old != nil && exclusive(old.Release, r) {
		m.makeWay(old, r, ends)
		return
	}

	m.forgetCheck(c)
	m.lastProgram = max(m.lastProgram+1, uint64(m.now))
	m.order("start "+name(r)+": "+m.reason(), &api.SupervisorOrder{Order: &api.SupervisorOrder_Start{Start: &api.StartProgram{
		Program: m.lastProgram, Release: r, ByNs: int64(ends), StartTimeoutMs: m.startTimeout(r).Milliseconds(),
	}}})
}

func (m *Machine) switchTo(p *api.Program) {
	if !m.reached(time.Duration(p.ReadyNs) + m.probation(m.want)) {
		return
	}
	if ends, permitted := m.mayActivate(m.want); permitted && m.settled() {
		m.order("switch to "+name(m.want)+": it is ready, and "+m.reason(), &api.SupervisorOrder{
			Order: &api.SupervisorOrder_Switch{Switch: &api.SwitchProgram{Program: p.Id, ByNs: int64(ends)}},
		})
	}
}

// mayActivate returns until when the wanted release may be activated.
func (m *Machine) mayActivate(r *api.Release) (ends time.Duration, ok bool) {
	if m.excepted {
		return m.now + fleet.PermitLife, true
	}
	return m.permit(r)
}

func (m *Machine) reason() string {
	switch {
	case m.excepted:
		return "no permit can be had, nothing healthy is running, and it is the last good build"
	case m.standingIn:
		return "nothing healthy is running, and only the goal's fallback can get a permit"
	case m.retreating():
		return "the host goes back to it before it tries the candidate"
	case m.want != m.assigned.Release:
		return "it is the goal's fallback"
	}
	return "the goal assigns it"
}
