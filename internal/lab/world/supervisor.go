package world

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// readyPoll is how often a starting program that fails its health check is checked again.
const readyPoll = 200 * ms

// A Supervisor obeys orders as internal/host/supervisor does: it starts, switches and makes way only before the order's
// permit has run out. Its programs behave as the Model says.
type Supervisor struct {
	Host     *Host
	Service  string
	Programs []*Program
	// Heard is the last state that has reached the present agent, or nil.
	Heard *api.SupervisorState

	started int32
	// client is the latest agent to have connected.
	client *supervisorClient
	// These are when the last order will have been carried out, and the last state heard. They keep both in order.
	orderedAt, heardAt time.Duration
}

// A Program is one run of a build.
type Program struct {
	*api.Program
	// These are true times. Those in the embedded message are on the host's boot clock.
	StartedAt, StopAnnouncedAt time.Duration
	behaviour                  scenario.Behaviour
	// sick says that its own behaviour has made it fail its checks for good. failedChecks counts those that it has failed
	// in a row because of an outage, and monitored says that the next has been scheduled.
	sick, monitored bool
	failedChecks    uint32
}

func (p *Program) live() bool {
	return p.Phase != api.Program_PHASE_DRAINING && p.Phase != api.Program_PHASE_ENDED
}

// A Change is something that happens to a program.
type Change string

// The changes. A program that drains because another has taken its traffic is not said to be stopped.
const (
	Starts         Change = "starts"
	GetsReady      Change = "gets ready"
	TakesTraffic   Change = "takes the traffic"
	TurnsUnhealthy Change = "turns unhealthy"
	Recovers       Change = "recovers"
	TimesOut       Change = "does not get ready in time"
	Crashes        Change = "crashes"
	IsDone         Change = "exits with 0"
	IsStopped      Change = "is stopped"
)

// A ProgramEvent is a change that is about to happen.
type ProgramEvent struct {
	*Supervisor
	Program *Program
	Change  Change
	// Order is the one that causes the change, if any does.
	Order *api.SupervisorOrder
	// Cause is set for a failure that the program's own behaviour did not bring about: to the kind of outage, or to Killed.
	Cause string
}

// Fails reports whether the change is a failure of the program.
func (e ProgramEvent) Fails() bool {
	return e.Change == Crashes || e.Change == TurnsUnhealthy || e.Change == TimesOut
}

// A supervisorClient is one agent's connection to a supervisor.
type supervisorClient struct {
	supervisor *Supervisor
	agent      *agent
	changed    func(*api.SupervisorState)
	// done is the number of the last of this agent's orders that has been carried out.
	done uint64
}

func (c *supervisorClient) Send(order *api.SupervisorOrder) {
	s, process := c.supervisor, c.supervisor.Host.Programs
	process.World.Observer.Ordered(s, order)
	s.orderedAt = max(s.orderedAt, process.Now()+process.delay(OrderSupervisor))
	process.After(s.orderedAt-process.Now(), func() {
		s.obey(order)
		c.done = order.Number
		s.announce()
	})
}

// announce sends the agent the supervisor's state.
func (s *Supervisor) announce() {
	c, process := s.client, s.Host.Programs
	state := &api.SupervisorState{Version: 1, GivesData: true, Done: c.done, AtNs: s.bootNs(), Advertises: true}
	for _, p := range s.Programs {
		shown := proto.CloneOf(p.Program)
		if p.failedChecks > 0 || !p.Healthy {
			shown.HealthySinceNs = 0
		}
		state.Programs = append(state.Programs, shown)
	}
	s.heardAt = max(s.heardAt, process.Now()+process.delay(HearSupervisor))
	c.agent.later(s.heardAt-process.Now(), func() {
		s.Heard = state
		c.changed(state)
	})
}

func (s *Supervisor) bootNs() int64 { return int64(s.Host.boot()) }

func (s *Supervisor) observe(p *Program, change Change, order *api.SupervisorOrder) {
	s.Host.World.Observer.ProgramChanging(ProgramEvent{Supervisor: s, Program: p, Change: change, Order: order})
}

func (s *Supervisor) observeFailure(p *Program, change Change, cause string) {
	s.Host.World.Observer.ProgramChanging(ProgramEvent{Supervisor: s, Program: p, Change: change, Cause: cause})
}

func (s *Supervisor) obey(order *api.SupervisorOrder) {
	switch o := order.Order.(type) {
	case *api.SupervisorOrder_Start:
		s.start(order, o.Start)
	case *api.SupervisorOrder_Switch:
		if p := s.find(o.Switch.Program); p != nil && p.Phase == api.Program_PHASE_READY && s.bootNs() < o.Switch.ByNs {
			s.observe(p, TakesTraffic, order)
			if old := s.serving(); old != nil {
				s.retire(old)
			}
			p.Phase, p.HealthySinceNs = api.Program_PHASE_SERVING, s.bootNs()
		}
	case *api.SupervisorOrder_AnnounceStop:
		if p := s.serving(); p != nil && p.Id == o.AnnounceStop && p.StopAnnouncedNs == 0 {
			p.StopAnnouncedNs, p.StopAnnouncedAt = s.bootNs(), s.Host.Programs.Now()
		}
	case *api.SupervisorOrder_CancelStop:
		if p := s.find(o.CancelStop); p != nil {
			p.StopAnnouncedNs = 0
		}
	case *api.SupervisorOrder_ChangeData:
		s.changeData(order, o.ChangeData)
	case *api.SupervisorOrder_Stop:
		if p := s.find(o.Stop); p != nil && (order.MakeWay == nil || s.bootNs() < order.MakeWay.ByNs) {
			s.observe(p, IsStopped, order)
			s.retire(p)
		}
	}
}

func (s *Supervisor) start(order *api.SupervisorOrder, start *api.StartProgram) {
	process := s.Host.Programs
	s.started++
	p := &Program{StartedAt: process.Now(), Program: &api.Program{
		Id: start.Program, Release: start.Release, Phase: api.Program_PHASE_STARTING, StartedNs: s.bootNs(),
		Pid: 1000*int32(process.life) + s.started,
	}}
	s.Programs = append(s.Programs, p)
	if p.StartedNs >= start.ByNs {
		s.end(p, api.Program_FAULT_HOST, "was not started: its permit ran out")
		return
	}
	s.observe(p, Starts, order)

	p.behaviour = process.World.Model.Behaviour(s.Host, start.Release)
	s.giveData(p, start.Data)
	launch, timeout := process.delay(Launch), fleet.Millis(start.StartTimeoutMs)
	switch ready := launch + p.behaviour.Start.Duration(); {
	case p.behaviour.Kind == scenario.CrashOnStart:
		s.unlessStopped(p, launch, func() { s.crash(p, "") })
	case process.Lacks(scenario.OfStart):
		s.unlessStopped(p, launch, func() { s.crash(p, scenario.OfStart) })
	case p.Release.Run.GetOnce():
		s.unlessStopped(p, ready, func() {
			s.observe(p, IsDone, nil)
			p.Phase, p.Done = api.Program_PHASE_ENDED, true
		})
	case p.behaviour.Kind == scenario.NeverReady || ready > timeout:
		s.unlessStopped(p, timeout, func() { s.timeOut(p, "") })
	default:
		s.unlessStopped(p, ready, func() { s.awaitReady(p, timeout) })
	}
}

// awaitReady has a program that has finished starting get ready, as soon as it can pass a health check.
func (s *Supervisor) awaitReady(p *Program, timeout time.Duration) {
	switch {
	case !s.Host.Lacks(scenario.OfHealth):
		s.getReady(p)
	case s.Host.Now() >= p.StartedAt+timeout:
		s.timeOut(p, scenario.OfHealth)
	default:
		s.unlessStopped(p, readyPoll, func() { s.awaitReady(p, timeout) })
	}
}

func (s *Supervisor) timeOut(p *Program, cause string) {
	s.observeFailure(p, TimesOut, cause)
	s.end(p, api.Program_FAULT_NEVER_READY, "never got ready")
}

func (s *Supervisor) getReady(p *Program) {
	s.observe(p, GetsReady, nil)
	p.Phase, p.Healthy, p.ReadyNs = api.Program_PHASE_READY, true, s.bootNs()
	for _, v := range p.Data {
		s.useData(p, v)
	}
	switch lasts, check := p.behaviour.S.Duration(), p.Release.Run.Health; p.behaviour.Kind {
	case scenario.CrashAfter:
		s.unlessStopped(p, lasts, func() { s.crash(p, "") })
	case scenario.UnhealthyAfter:
		s.unlessStopped(p, lasts, func() {
			s.observe(p, TurnsUnhealthy, nil)
			p.sick, p.HealthySinceNs = true, 0
		})
		s.unlessStopped(p, lasts+fleet.Millis(check.IntervalMs*int64(check.Failures)), func() {
			s.blame(p, api.Program_FAULT_UNHEALTHY, "failed its checks")
		})
	}
}

// unlessStopped has something happen to a program after a delay, if it is still running and has not been told to stop.
func (s *Supervisor) unlessStopped(p *Program, d time.Duration, happen func()) {
	s.Host.Programs.After(d, func() {
		if p.live() {
			happen()
			s.announce()
		}
	})
}

func (s *Supervisor) crash(p *Program, cause string) {
	s.observeFailure(p, Crashes, cause)
	p.ByItself = cause != Killed
	s.end(p, api.Program_FAULT_CRASHED, "exited with status 1")
}

func (s *Supervisor) end(p *Program, fault api.Program_Fault, why string) {
	p.Phase = api.Program_PHASE_ENDED
	s.blame(p, fault, why)
}

func (s *Supervisor) blame(p *Program, fault api.Program_Fault, why string) {
	p.Healthy, p.HealthySinceNs = false, 0
	p.Fault, p.Why, p.FaultNs = fault, why, s.bootNs()
}

// retire drains a program, and forgets it once it has exited.
func (s *Supervisor) retire(p *Program) {
	forget := func() { s.Programs = slices.DeleteFunc(s.Programs, func(other *Program) bool { return other == p }) }
	if p.Phase == api.Program_PHASE_ENDED {
		forget()
		return
	}
	p.Phase, p.Healthy, p.HealthySinceNs = api.Program_PHASE_DRAINING, false, 0
	takes := s.Host.Programs.delay(Drain)
	if p.behaviour.Kind == scenario.IgnoresSigterm {
		takes = fleet.Millis(p.Release.Run.DrainMs)
	}
	s.Host.Programs.After(takes, func() {
		forget()
		s.announce()
	})
}

func (s *Supervisor) find(id uint64) *Program {
	return s.first(func(p *Program) bool { return p.Id == id })
}

func (s *Supervisor) serving() *Program {
	return s.first(func(p *Program) bool { return p.Phase == api.Program_PHASE_SERVING })
}

func (s *Supervisor) first(match func(*Program) bool) *Program {
	if i := slices.IndexFunc(s.Programs, match); i >= 0 {
		return s.Programs[i]
	}
	return nil
}
