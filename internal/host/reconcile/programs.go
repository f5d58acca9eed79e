package reconcile

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// programs says what runs on the host, as the supervisor last told it, and numbers the orders to that.
type programs struct {
	*step
	supervisor      *api.SupervisorState // nil until the first state arrives
	lastStarted     string               // the build of the last order to start one
	orders, awaited uint64               // the number of the last order, and of the last that changes anything
	lastProgram     uint64               // the highest program id seen or given out
	supervisorInUse bool                 // a supervisor may be running or have claimed ports, and has not been told to exit
	outdated        []uint64             // the programs that are to be replaced for their data's or their labels' sake
	servedUntil     time.Duration        // when something healthy was last serving
}

// supervisorIsCurrent reports whether decisions can rest on the supervisor's state. It must answer, speak a protocol that
// this agent knows, and have carried out every order that changes anything.
func (ps *programs) supervisorIsCurrent() bool {
	s := ps.supervisor
	return s != nil && !s.Unresponsive && s.Version <= supervisorVersion && s.Done >= ps.awaited
}

func (ps *programs) order(why string, order *api.SupervisorOrder) {
	ps.orders++
	order.Number = ps.orders
	if order.Order != nil {
		ps.awaited = ps.orders
	}
	ps.act(Action{Order: order, Why: why})
}

func (ps *programs) stop(p *api.Program, why string) {
	ps.order("stop "+name(p.Release)+": "+why, &api.SupervisorOrder{Order: &api.SupervisorOrder_Stop{Stop: p.Id}})
}

func (ps *programs) program(match func(*api.Program) bool) *api.Program {
	if i := slices.IndexFunc(ps.supervisor.GetPrograms(), match); i >= 0 {
		return ps.supervisor.Programs[i]
	}
	return nil
}

func (ps *programs) programWithID(id uint64) *api.Program {
	return ps.program(func(p *api.Program) bool { return p.Id == id })
}

func (ps *programs) serving() *api.Program {
	return ps.program(func(p *api.Program) bool { return p.Phase == api.Program_PHASE_SERVING })
}

// liveProgram returns the release's program if that is starting, ready or serving, and has not failed. A stop-first program that is
// healthy again counts too, since replacing it would be an outage.
func (s *situation) liveProgram(r *api.Release) *api.Program {
	return s.program(func(p *api.Program) bool {
		recovered := p.Healthy && p.Phase == api.Program_PHASE_SERVING && s.exclusive(r, r)
		return runs(p, r) && (!faulty(p) || recovered) && p.Phase != api.Program_PHASE_DRAINING && !s.isOutdated(p)
	})
}

// served reports whether clients are being served by anything healthy.
func (ps *programs) served() bool { return ps.serving().GetHealthy() }

// isSpare reports whether the program was started beside one of the same release that still serves without a fault.
func (ps *programs) isSpare(p *api.Program) bool {
	old := ps.serving()
	return runs(old, p.Release) && !faulty(old) && !ps.isOutdated(old) && old.Id < p.Id
}

func runs(p *api.Program, r *api.Release) bool {
	return p != nil && r != nil && p.GetRelease().GetId() == r.Id
}

func faulty(p *api.Program) bool { return p.GetFault() != api.Program_FAULT_UNSPECIFIED }

func sick(p *api.Program) bool { return faulty(p) && !p.Healthy }
