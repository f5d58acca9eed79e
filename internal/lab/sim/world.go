package sim

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/sim/swarmsim"
)

const (
	ms = time.Millisecond
	// maxWindow is the longest that the director is away. It is shorter if some region is nearer to another than that.
	maxWindow = 40 * ms
	// progressEvery is how often a long run says that it is alive, in real time.
	progressEvery = 30 * time.Second
)

// A world is one run.
type world struct {
	*scenario.Scenario
	*swarmsim.Clock
	res   Resolution
	log   *slog.Logger
	swarm *swarmsim.Fleet

	sites       []*site
	siteOf      map[*swarmsim.Clock]*site
	goals       sync.Map // each *api.Signed is opened once for all hosts
	machines    map[string]*process
	nodes       []scenario.Node
	controllers []*process
	relays      []*relay
	stores      []*store
	hosts       []*host
	hostNamed   map[string]*host
	// operator is whoever ships and gives orders.
	operator *process

	// The replicated state and the rollouts that have been shown belong to the leader's clock.
	state    *state.State
	term     *term // nil while there is no leader
	terms    uint64
	backedAt time.Duration

	services []*service
	builds   map[string]*build
	steps    []*step
	faults

	zero, hostsTendedAt time.Duration
	// doubtful are the hosts that may need a new relay. Only a fault can add to them.
	doubtful []*host
	loggedAt time.Time
	events   []history.Event
	result   *result.Result
}

// A site has what the hosts on one clock share.
type site struct {
	events []history.Event
	random *rand.Rand
}

func (w *world) site(p *process) *site {
	if w.siteOf[p.clock] == nil {
		w.siteOf[p.clock] = &site{random: w.Rand("site", p.Name)}
		w.sites = append(w.sites, w.siteOf[p.clock])
	}
	return w.siteOf[p.clock]
}

func newWorld(s *scenario.Scenario, res Resolution, log *slog.Logger) *world {
	w := &world{
		Scenario: s, Clock: &swarmsim.Clock{}, res: res, log: log, state: state.New(), faults: newFaults(), loggedAt: time.Now(),
		siteOf: map[*swarmsim.Clock]*site{}, machines: map[string]*process{}, hostNamed: map[string]*host{},
		builds: map[string]*build{},
	}
	w.Run(time.Second) // The product takes a time of zero for never.
	var names []string
	window := maxWindow
	for _, r := range s.Fleet.Regions {
		for _, other := range names {
			window = min(window, w.latency(r.Name, other))
		}
		names = append(names, r.Name)
	}
	w.Split(max(window, ms), res.Lag)
	w.swarm = swarmsim.New(w.Clock, &s.Fleet)
	w.swarm.OnWhole = func(m *swarmsim.Machine, b *swarmsim.Build) { w.machines[m.Node.Name].gained(w.builds[b.ID]) }
	w.operator = w.newProcess(scenario.Node{Name: "operator", Region: s.Fleet.Stores[0]})
	return w
}

// populate enrols and starts the fleet.
func (w *world) populate() {
	for _, role := range roles {
		w.apply(&api.Command{Kind: &api.Command_CreateToken{
			CreateToken: &api.Token{Hash: []byte{byte(role)}, Role: role, TtlMs: tokenLife.Milliseconds()},
		}})
	}
	w.add(w.Fleet.Nodes())
}

const tokenLife = 24 * time.Hour

// roles are those that the replicated state must know of.
var roles = []api.Role{api.Role_ROLE_STORE, api.Role_ROLE_HOST}

func (w *world) add(nodes []scenario.Node) {
	entry := &api.Enrolments{}
	for _, n := range nodes {
		if m := w.swarm.Machine(n.Name); m != nil {
			enrolled, key := proto.CloneOf(m.Node), sha256.Sum256([]byte(n.Name))
			enrolled.PublicKey, enrolled.Address = key[:], n.Name+":1"
			entry.Enrolments = append(entry.Enrolments, &api.Enrolment{TokenHash: []byte{byte(enrolled.Role)}, Node: enrolled})
		}
	}
	defer w.doubtHosts()
	w.apply(&api.Command{Kind: &api.Command_Enrol{Enrol: entry}})

	for _, n := range nodes {
		p := w.newProcess(n)
		w.machines[n.Name], w.nodes = p, append(w.nodes, n)
		w.record(history.Event{Node: &n})
		switch n.Role {
		case scenario.Controller:
			w.controllers = append(w.controllers, p)
		case scenario.Relay:
			w.relays = append(w.relays, newRelay(p))
		case scenario.Store:
			w.stores = append(w.stores, newStore(p))
		case scenario.Builder:
			newBuilder(p)
		case scenario.Host:
			h := newHost(p)
			w.hosts, w.hostNamed[n.Name] = append(w.hosts, h), h
		}
		p.start()
	}
}

// apply writes an entry without a leader, to set things up.
func (w *world) apply(cmd *api.Command) {
	cmd.At = stamp(w.Now())
	if err := w.state.Apply(w.state.Index()+1, cmd).Err; err != nil {
		w.violation("setting the fleet up: %v", err)
	}
}

// await directs the run until done, and reports whether that came within the limit.
func (w *world) await(limit time.Duration, done func() bool) bool {
	return w.RunUntil(limit, func() bool {
		w.fireDue()
		w.elect()
		w.tendSessions()
		w.tendHosts()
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

func (w *world) say(what string, args ...any) {
	w.log.Info(what, slices.Concat([]any{"simulated", (w.Now() - w.zero).Round(ms)}, args)...)
}

func (w *world) record(e history.Event) {
	if e.At == 0 {
		e.At = w.Now()
	}
	w.events = append(w.events, e)
}

func (w *world) violation(format string, args ...any) {
	w.result.Violations = append(w.result.Violations, fmt.Sprintf(format, args...))
}

func (w *world) note(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !slices.Contains(w.result.Notes, text) {
		w.result.Notes = append(w.result.Notes, text)
	}
}

// Every clock is true, and the fleet's is the run's.
func stamp(now time.Duration) *api.Stamp {
	return &api.Stamp{FleetMs: now.Milliseconds(), WallUnixMs: now.Milliseconds()}
}

// Nobody here forges a signature, so there is none.
func sign(m proto.Message) *api.Signed {
	body, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	must(err)
	return &api.Signed{Body: body}
}

func open(signed *api.Signed, into proto.Message) error {
	return proto.Unmarshal(signed.GetBody(), into)
}

// must is for errors that only a damaged message can cause, and the model damages none.
func must(err error) {
	if err != nil {
		panic("sim: " + err.Error())
	}
}
