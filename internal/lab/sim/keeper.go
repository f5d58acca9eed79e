package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const (
	// launchTime is from the order until a program that needs no time of its own has passed its check.
	launchTime = 50 * ms
	drainTime  = 100 * ms
)

// A supervisor obeys as internal/host/supervisor does, and its programs behave as the scenario says. It records what they, and a
// client of theirs, would have logged.
type supervisor struct {
	*process
	host     *host
	service  string
	programs []*api.Program
	pids     int32

	// part is the agent that it last heard from, and done the last order of that agent's.
	part *part
	done uint64
}

func (k *supervisor) take(from *part, order *api.SupervisorOrder) {
	k.after(localLatency, func() {
		switch o := order.Order.(type) {
		case *api.SupervisorOrder_Start:
			k.launch(o.Start)
		case *api.SupervisorOrder_Switch:
			if p := k.find(o.Switch.Program); p.GetPhase() == api.Program_PHASE_READY && int64(k.now()) < o.Switch.ByNs {
				k.switchTo(p)
			}
		case *api.SupervisorOrder_Stop:
			k.retire(k.find(o.Stop))
		}
		if k.part == from {
			k.done = order.Number
		}
		k.announce()
	})
}

func (k *supervisor) launch(order *api.StartProgram) {
	k.pids++
	p := &api.Program{
		Id: order.Program, Release: order.Release, Phase: api.Program_PHASE_STARTING, StartedNs: int64(k.now()),
		Pid: 1000*int32(k.life) + k.pids,
	}
	if k.programs = append(k.programs, p); p.StartedNs >= order.ByNs {
		k.end(p, api.Program_FAULT_HOST, "was not started: its permit ran out")
		return
	}
	k.log(p, history.Started)

	b := k.w.builds[order.Release.Build]
	behaviour := b.behaviour
	if !program.Applies(behaviour, b.confined, k.Name, k.Region) {
		behaviour = scenario.Behaviour{Kind: scenario.Healthy}
	}
	switch ready, limit := launchTime+behaviour.Start.Duration(), fleet.Millis(order.StartTimeoutMs); {
	case behaviour.Kind == scenario.CrashOnStart:
		k.unlessStopped(p, launchTime, func() { k.crash(p) })
	case behaviour.Kind == scenario.NeverReady || ready > limit:
		k.unlessStopped(p, limit, func() { k.end(p, api.Program_FAULT_NEVER_READY, "never got ready") })
	default:
		k.unlessStopped(p, ready, func() { k.ready(p, behaviour) })
	}
}

func (k *supervisor) ready(p *api.Program, b scenario.Behaviour) {
	p.Phase, p.Healthy, p.ReadyNs = api.Program_PHASE_READY, true, int64(k.now())
	k.log(p, history.Ready)
	switch check := p.Release.Run.Health; b.Kind {
	case scenario.CrashAfter:
		k.unlessStopped(p, b.S.Duration(), func() { k.crash(p) })
	case scenario.UnhealthyAfter:
		k.unlessStopped(p, b.S.Duration(), func() { p.HealthySinceNs = 0; k.log(p, history.Unhealthy) })
		k.unlessStopped(p, b.S.Duration()+fleet.Millis(check.IntervalMs*int64(check.Failures)), func() {
			k.blame(p, api.Program_FAULT_UNHEALTHY, "failed its checks")
		})
	}
}

func (k *supervisor) unlessStopped(p *api.Program, d time.Duration, happen func()) {
	k.after(d, func() {
		if p.Phase != api.Program_PHASE_DRAINING && p.Phase != api.Program_PHASE_ENDED {
			happen()
			k.announce()
		}
	})
}

func (k *supervisor) switchTo(p *api.Program) {
	k.retire(k.serving())
	p.Phase, p.HealthySinceNs = api.Program_PHASE_SERVING, int64(k.now())
	k.probe(&history.Probe{Program: p.Release.Build, Build: p.Release.Build, PID: int(p.Pid)})
}

func (k *supervisor) crash(p *api.Program) {
	if k.log(p, history.Crashed); p == k.serving() {
		k.probe(&history.Probe{Error: "the program has crashed"})
	}
	k.end(p, api.Program_FAULT_CRASHED, "exited with status 1")
}

func (k *supervisor) end(p *api.Program, fault api.Program_Fault, why string) {
	p.Phase = api.Program_PHASE_ENDED
	k.blame(p, fault, why)
}

func (k *supervisor) blame(p *api.Program, fault api.Program_Fault, why string) {
	p.Healthy, p.HealthySinceNs, p.Fault, p.Why, p.FaultNs = false, 0, fault, why, int64(k.now())
}

func (k *supervisor) retire(p *api.Program) {
	forget := func() { k.programs = slices.DeleteFunc(k.programs, func(q *api.Program) bool { return q == p }) }
	if p == nil || p.Phase == api.Program_PHASE_ENDED {
		forget()
		return
	}
	p.Phase, p.Healthy, p.HealthySinceNs = api.Program_PHASE_DRAINING, false, 0
	takes := drainTime
	if k.w.builds[p.Release.Build].behaviour.Kind == scenario.IgnoresSigterm {
		takes = fleet.Millis(p.Release.Run.DrainMs)
	}
	k.after(takes, func() { forget(); k.announce() })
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
	to, state := k.part, &api.SupervisorState{Version: 1, Done: k.done, AtNs: int64(k.now())}
	for _, p := range k.programs {
		state.Programs = append(state.Programs, proto.CloneOf(p))
	}
	to.later(localLatency, func() { to.Supervisor(state) })
}

func (k *supervisor) log(p *api.Program, what string) {
	k.record(history.Event{Process: &history.Process{
		What: what, Host: k.Name, Service: k.service, Program: p.Release.Build, Build: p.Release.Build, PID: int(p.Pid),
		Forked: time.Duration(p.StartedNs),
	}})
}

func (k *supervisor) probe(p *history.Probe) {
	p.Sent, p.PreviousSent, p.Host, p.Service = k.now(), k.now(), k.Name, k.service
	k.record(history.Event{Probe: p})
}

func (k *supervisor) record(e history.Event) {
	e.At = k.now()
	k.host.site.events = append(k.host.site.events, e)
}
