package sim

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/sim/swarmsim"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

const (
	ms = time.Millisecond
	// maxWindow is the longest time between the director's turns. It is shorter if two regions are closer than that.
	maxWindow = 40 * ms
	// progressEvery is how often a long run says that it is alive, in real time.
	progressEvery = 30 * time.Second
)

// A run is one scenario being played. Its embedded clock is the director's.
type run struct {
	*scenario.Scenario
	*swarmsim.Clock
	res   Resolution
	log   *slog.Logger
	world *world.World
	swarm *swarmsim.Fleet

	sites    []*site
	siteOf   map[*swarmsim.Clock]*site
	nodes    []scenario.Node
	machines map[string]*machine
	stores   []*store
	hosts    []*host
	// operator is whoever ships and gives orders.
	operator *machine

	services []*service
	builds   map[string]*build
	steps    []*step
	faults

	// zero is when the warm-up ended, and the scenario's own time began.
	zero     time.Duration
	loggedAt time.Time
	events   []history.Event
	result   *result.Result
}

// A site has what the machines on one clock share.
type site struct {
	events []history.Event
	random *rand.Rand
	// requests are for the director to carry out at its next turn.
	requests []func()
}

// A machine is one of the scenario's nodes.
type machine struct {
	*world.Process
	w    *run
	spec scenario.Node
	// Only a host or a store has bytes, which is its part in the swarm, and gained, which hears of a build that is whole.
	bytes  *swarmsim.Machine
	gained func(*build)
	// mbit is the rate of a host's or a store's link, once a fault has changed it.
	mbit float64
	// avoid names the stores that the leader last told a publisher to try last.
	avoid []string
	// cores are those of a builder or an operator.
	cores swarmsim.Processors
	// host is nil unless the machine is one.
	host *host
}

func newRun(s *scenario.Scenario, res Resolution, log *slog.Logger) *run {
	w := &run{
		Scenario: s, Clock: &swarmsim.Clock{}, res: res, log: log, faults: newFaults(), loggedAt: time.Now(),
		siteOf: map[*swarmsim.Clock]*site{}, machines: map[string]*machine{}, builds: map[string]*build{},
	}
	w.Run(time.Second) // A time of zero stands for never.
	window := maxWindow
	for i, r := range s.Fleet.Regions {
		for _, other := range s.Fleet.Regions[:i] {
			window = min(window, w.latency(r.Name, other.Name))
		}
	}
	w.Split(max(window, ms), res.Lag)
	w.world = world.New(world.Config{
		Model: model{w}, Observer: recorder{w}, Clock: w.Clock, Random: w.Rand("elections"),
		StepEvery: max(rollout.StepEvery, grain(s)), StepGap: grain(s) / 2, PlansSwarm: true, AgentLog: slog.New(slog.DiscardHandler),
	})
	w.swarm = swarmsim.New(w.Clock, &s.Fleet)
	w.swarm.OnWhole = func(m *swarmsim.Machine, b *swarmsim.Build) { w.machines[m.Node.Name].gained(w.builds[b.ID]) }
	w.operator = w.newMachine(scenario.Node{Name: "operator", Region: s.Fleet.Stores[0]})
	return w
}

func (w *run) newMachine(n scenario.Node) *machine {
	clock := w.swarm.ClockOf(n)
	if w.siteOf[clock] == nil {
		w.siteOf[clock] = &site{random: w.Rand("site", n.Name)}
		w.sites = append(w.sites, w.siteOf[clock])
	}
	node := w.world.Log.Truth.Node(n.Name)
	if node == nil {
		node = &api.Node{Name: n.Name, Region: n.Region}
	}
	return &machine{
		Process: w.world.NewProcess(node, clock, w.siteOf[clock].random), w: w, spec: n, bytes: w.swarm.Machine(n.Name),
		cores: swarmsim.Processors{Cores: w.Fleet.Cores.Builder},
	}
}

// add enrols and starts nodes.
func (w *run) add(nodes []scenario.Node) {
	var members []*api.Node
	for _, n := range nodes {
		if m := w.swarm.Machine(n.Name); m != nil {
			members = append(members, m.Node)
		}
	}
	w.checkSetUp(w.world.Enrol(members))

	for _, n := range nodes {
		m := w.newMachine(n)
		w.machines[n.Name], w.nodes = m, append(w.nodes, n)
		w.record(history.Event{Node: &n})
		switch n.Role {
		case scenario.Controller:
			w.world.AddController(m.Process)
		case scenario.Relay:
			m.Role = api.Role_ROLE_RELAY
			w.world.AddRelay(m.Process)
		case scenario.Store:
			w.addStore(m)
		case scenario.Builder:
			w.addBuilder(m)
		case scenario.Host:
			w.addHost(m)
		}
	}
}

func (w *run) checkSetUp(err error) {
	if err != nil {
		w.violation("setting the fleet up: %v", err)
	}
}

// await directs the run until done, and reports whether that came within the limit.
func (w *run) await(limit time.Duration, done func() bool) bool {
	return w.RunUntil(limit, func() bool {
		w.fireDue()
		w.serveRequests()
		w.world.Tend()
		for _, st := range w.steps {
			st.watch()
		}
		if time.Since(w.loggedAt) > progressEvery {
			w.loggedAt = time.Now()
			w.say("simulating")
		}
		return done()
	})
}

func (w *run) say(what string, args ...any) {
	w.log.Info(what, slices.Concat([]any{"simulated", (w.Now() - w.zero).Round(ms)}, args)...)
}

func (w *run) record(e history.Event) {
	if e.At == 0 {
		e.At = w.Now()
	}
	w.events = append(w.events, e)
}

func (w *run) violation(format string, args ...any) {
	w.result.Violations = append(w.result.Violations, fmt.Sprintf(format, args...))
}

func (w *run) note(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !slices.Contains(w.result.Notes, text) {
		w.result.Notes = append(w.result.Notes, text)
	}
}
