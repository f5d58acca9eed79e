package sim

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/hostdriver"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

const (
	// localLatency is one way, inside a region.
	localLatency = 200 * time.Microsecond
	syncTime     = 2 * ms
)

// fixedDelays has the operations that do not depend on distance. A leader that has lost its majority knows so at once.
var fixedDelays = map[world.Operation]time.Duration{
	world.Election:        2 * fleet.ElectionTimeout,
	world.Comparison:      100 * ms,
	world.SaveMemory:      syncTime,
	world.OrderSupervisor: localLatency,
	world.HearSupervisor:  localLatency,
	world.Launch:          50 * ms,
	world.Drain:           100 * ms,
}

// model is a run's world.Model. Its times come from the scenario's distances, and nothing in it is random.
type model struct{ w *run }

func (m model) Latency(from, to *world.Process) time.Duration {
	return m.w.latency(from.Region, to.Region)
}

func (w *run) latency(from, to string) time.Duration {
	if from == to {
		return localLatency
	}
	return time.Duration(w.Fleet.Link(from, to).RTTMs / 2 * float64(ms))
}

func (m model) Delay(p *world.Process, op world.Operation) time.Duration {
	majority := m.w.world.Log.Majority()
	switch op {
	case world.ReachMajority:
		return m.roundTrip(p, majority) / 2
	case world.Commit:
		return m.roundTrip(p, majority) + syncTime
	case world.MakeDurable:
		takes := m.roundTrip(p, majority+1) - m.roundTrip(p, majority)
		for _, s := range m.w.stores {
			if p.Talks(s.Process) {
				takes = min(takes, 2*m.Latency(p, s.Process)+syncTime)
			}
		}
		return takes
	}
	return fixedDelays[op]
}

// roundTrip is the time that p needs to hear from so many controllers, itself included. If it cannot reach that many,
// the world will fail the operation, and the time is only how long that takes.
func (m model) roundTrip(p *world.Process, controllers int) time.Duration {
	var trips []time.Duration
	for _, c := range m.w.world.Log.Controllers {
		if p.Talks(c.Process) {
			trips = append(trips, 2*m.Latency(p, c.Process))
		}
	}
	if len(trips) < controllers {
		return fleet.ElectionTimeout
	}
	slices.Sort(trips)
	return trips[controllers-1]
}

func (m model) Behaviour(h *world.Host, release *api.Release) scenario.Behaviour {
	b, behaviour := m.w.builds[release.Build], scenario.Behaviour{Kind: scenario.Healthy}
	if program.Applies(b.behaviour, b.confined, h.Name, h.Region) {
		behaviour = b.behaviour
	}
	behaviour.Start = m.w.service(b.service).StartOf(behaviour)
	return behaviour
}

func (m model) Compare(request *rollout.Analysis) rollout.Finding {
	return world.Verdict(m.w.builds[request.New.Build].behaviour.Sound())
}

// recorder is a run's world.Observer. It records what people, programs and the programs' clients would have seen.
type recorder struct{ w *run }

func (recorder) Elected(*world.Term, int)           {}
func (recorder) Proposed(*world.Term, *api.Command) {}
func (recorder) GoalPublished(*api.Goal)            {}
func (recorder) EndingShown(*api.Rollout)           {}

func (recorder) AgentStarting(*world.Host) hostdriver.Tracer     { return nil }
func (recorder) Ordered(*world.Supervisor, *api.SupervisorOrder) {}

func (recorder) Rejected(by *world.Process, err error) {
	panic("sim: " + by.Name + " rejected a message: " + err.Error())
}

// Shown ignores a deposed leader, since the services' records belong to the present leader's clock.
func (r recorder) Shown(t *world.Term, record *state.Service) {
	if t == r.w.world.Log.Current {
		r.w.service(record.Name()).show(r.w.siteOf[t.Clock], t.Now(), record)
	}
}

var loggedChanges = map[world.Change]string{
	world.Starts: history.Started, world.GetsReady: history.Ready, world.TurnsUnhealthy: history.Unhealthy,
	world.Crashes: history.Crashed,
}

func (r recorder) ProgramChanging(e world.ProgramEvent) {
	site, now := r.w.siteOf[e.Host.Clock], e.Host.Now()
	build, pid := e.Program.Release.Build, int(e.Program.Pid)
	if what, ok := loggedChanges[e.Change]; ok {
		logged := &history.Process{
			What: what, Host: e.Host.Name, Service: e.Service, Program: build, Build: build, PID: pid, Forked: e.Program.StartedAt,
			Outage: e.Cause,
		}
		if e.Cause == "" || e.Cause == scenario.OfStart { // A program logs neither its own kill nor an outage that it outlives.
			site.events = append(site.events, history.Event{At: now, Process: logged})
		}
	}

	probe := &history.Probe{Sent: now, PreviousSent: now, Host: e.Host.Name, Service: e.Service}
	switch {
	case e.Change == world.TakesTraffic:
		probe.Program, probe.Build, probe.PID = build, build, pid
	case e.Change == world.Crashes && e.Program.Phase == api.Program_PHASE_SERVING:
		probe.Error = "the program has crashed"
	default:
		return
	}
	site.events = append(site.events, history.Event{At: now, Probe: probe})
}
