package explore

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A behaviour is what a build does when it is started.
type behaviour int

const (
	healthy behaviour = iota
	crashesOnStart
	neverReady
	// crashesSoon gets ready, and crashes within the shortest bake.
	crashesSoon
)

// A supervisor obeys as internal/host/supervisor does: it starts and switches only before the end of the permit.
type supervisor struct {
	*host
	programs []*api.Program
	done     uint64
	// orders reach it in order, and so do its states the agent.
	busyUntil, toldUntil time.Duration
}

func (k *supervisor) take(from *agent, order *api.SupervisorOrder) {
	// A stop, and the exception of P4, are judged on what the agent knew when it gave the order.
	goal, cutOff := from.goal, !k.serving().GetHealthy() && from.permits.cutOff(k.w.now)
	k.busyUntil = max(k.busyUntil, k.w.now+k.w.between(0, 30*ms))
	k.after(k.busyUntil-k.w.now, func() {
		switch o := order.Order.(type) {
		case *api.SupervisorOrder_Start:
			k.startProgram(o.Start, goal, cutOff)
		case *api.SupervisorOrder_Switch:
			k.switchTo(k.find(o.Switch.Program), time.Duration(o.Switch.ByNs), goal, cutOff)
		case *api.SupervisorOrder_Stop:
			switch p := k.find(o.Stop); {
			case p == nil:
			case order.MakeWay == nil:
				k.w.judge.stopping(k.host, p, goal)
				k.retire(p)
			case k.boot() < time.Duration(order.MakeWay.ByNs):
				k.w.judge.makingWay(k.host, p, cutOff)
				k.retire(p)
			}
		}
		if k.agent == from {
			k.done = order.Number
		}
		k.announce()
	})
}

func (k *supervisor) startProgram(order *api.StartProgram, goal *api.Goal, cutOff bool) {
	p := &api.Program{Id: order.Program, Release: order.Release, Phase: api.Program_PHASE_STARTING, StartedNs: int64(k.boot())}
	k.programs = append(k.programs, p)
	if k.boot() >= time.Duration(order.ByNs) {
		k.end(p, api.Program_FAULT_HOST, "was not started: its permit ran out")
		return
	}
	k.w.judge.checkAlone(k, p)
	k.w.judge.starting(k.host, order.Release)
	k.w.judge.activating(k.host, order.Release, goal, cutOff)

	behaves := k.w.people.behaviours[order.Release.Build]
	takes := k.w.between(10*ms, pick(k.w, []time.Duration{100 * ms, 3 * time.Second}))
	if behaves == neverReady {
		takes = fleet.Millis(order.StartTimeoutMs)
	}
	k.after(takes, func() {
		switch {
		case p.Phase != api.Program_PHASE_STARTING:
		case behaves == crashesOnStart:
			k.end(p, api.Program_FAULT_CRASHED, "exited with status 1")
		case behaves == neverReady:
			k.end(p, api.Program_FAULT_NEVER_READY, "never got ready")
		default:
			p.Phase, p.Healthy, p.ReadyNs = api.Program_PHASE_READY, true, int64(k.boot())
		}
		k.announce()
		if behaves == crashesSoon {
			k.after(k.w.between(0, 700*ms), func() { k.crash(p) })
		}
	})
}

func (k *supervisor) switchTo(p *api.Program, by time.Duration, goal *api.Goal, cutOff bool) {
	if p.GetPhase() != api.Program_PHASE_READY || k.boot() >= by {
		return
	}
	k.w.judge.activating(k.host, p.Release, goal, cutOff)
	if old := k.serving(); old != nil {
		k.retire(old)
	}
	p.Phase, p.HealthySinceNs = api.Program_PHASE_SERVING, int64(k.boot())
	k.w.judge.serves(k.host, p.Release)
}

func (k *supervisor) crash(p *api.Program) {
	if p != nil && p.Phase != api.Program_PHASE_DRAINING && p.Phase != api.Program_PHASE_ENDED {
		k.end(p, api.Program_FAULT_CRASHED, "crashed")
		k.announce()
	}
}

func (k *supervisor) end(p *api.Program, fault api.Program_Fault, why string) {
	k.withdraw(p, api.Program_PHASE_ENDED)
	p.Fault, p.Why, p.FaultNs = fault, why, int64(k.boot())
}

func (k *supervisor) withdraw(p *api.Program, phase api.Program_Phase) {
	if p.Phase == api.Program_PHASE_SERVING {
		k.w.judge.serves(k.host, nil)
	}
	p.Phase, p.Healthy, p.HealthySinceNs = phase, false, 0
}

func (k *supervisor) retire(p *api.Program) {
	forget := func() { k.programs = slices.DeleteFunc(k.programs, func(q *api.Program) bool { return q == p }) }
	if p.Phase == api.Program_PHASE_ENDED {
		forget()
		return
	}
	k.withdraw(p, api.Program_PHASE_DRAINING)
	k.after(k.w.between(0, time.Second), func() { forget(); k.announce() })
}

func (k *supervisor) find(id uint64) *api.Program {
	return k.first(func(p *api.Program) bool { return p.Id == id })
}

func (k *supervisor) serving() *api.Program {
	return k.first(func(p *api.Program) bool { return p.Phase == api.Program_PHASE_SERVING })
}

func (k *supervisor) first(match func(*api.Program) bool) *api.Program {
	if i := slices.IndexFunc(k.programs, match); i >= 0 {
		return k.programs[i]
	}
	return nil
}

func (k *supervisor) announce() {
	if a := k.agent; a != nil {
		state := proto.CloneOf(&api.SupervisorState{Version: 1, Done: k.done, AtNs: int64(k.boot()), Programs: k.programs})
		k.toldUntil = max(k.toldUntil, k.w.now+k.w.between(0, 10*ms))
		a.later(k.toldUntil-k.w.now, func() { a.switcher.Supervisor(state) })
	}
}
