package explore

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
)

// relayPatience is how long a host puts up with a relay that is silent or has no leader.
const relayPatience = 5 * time.Second

// A host is a machine with a disk, a supervisor and, while it lives, an agent.
type host struct {
	*machine
	*api.Node
	disk       disk
	supervisor *supervisor
	agent      *agent
	// pastDisks are what the disk has been, for it to come back as.
	pastDisks []disk
}

type disk struct {
	memory *api.HostMemory
	builds []copyOnDisk
}

type copyOnDisk struct {
	build string
	// damagedAt is when a bit flipped, if one has.
	damagedAt time.Duration
}

func (d *disk) find(build string) *copyOnDisk {
	if i := slices.IndexFunc(d.builds, func(c copyOnDisk) bool { return c.build == build }); i >= 0 {
		return &d.builds[i]
	}
	return nil
}

func (d *disk) drop(unwanted func(build string) bool) {
	d.builds = slices.DeleteFunc(slices.Clone(d.builds), func(c copyOnDisk) bool { return unwanted(c.build) })
}

// An agent drives a reconcile.Machine as internal/host/agent does.
type agent struct {
	*host
	switcher *reconcile.Machine
	wakeAt   time.Duration
	fetching map[string]bool

	link       *hostLink
	nextRelay  int
	leaderAt   time.Duration
	report     *api.Report
	reportedAt time.Duration
	// stalledUntil is when the host gives up on a dial that a frozen relay has taken.
	stalledUntil time.Duration

	search       reconcile.Search
	spares       []*hostLink
	searchWakeAt time.Duration

	// For the judge: the newest goal that it has been given, when an ask was last answered, and how.
	goal      *api.Goal
	grantedAt time.Duration
	permits   permitLog
}

func newHost(w *world, n *api.Node) *host {
	h := &host{machine: w.newMachine(n.Name), Node: n}
	h.start()
	return h
}

func (h *host) start() {
	h.supervisor = &supervisor{host: h}
	h.startAgent()
}

func (h *host) startAgent() {
	a := &agent{host: h, fetching: map[string]bool{}, nextRelay: int(h.Number), report: &api.Report{}, grantedAt: h.w.now}
	a.permits.permittedAt = h.w.now
	if h.disk.memory != nil {
		a.goal = &api.Goal{}
		_ = open(h.disk.memory.Goal, a.goal) // The model never damages it.
	}
	a.switcher = reconcile.New(h.boot(), reconcile.Config{
		Host: h.Node, ProofKey: fleet.ProofKey(fleetSecret, h.Node),
		Nonce: func() []byte {
			nonce := make([]byte, fleet.NonceBytes)
			h.w.entropy.Read(nonce)
			return nonce
		},
		Holding: func(build string) reconcile.Holding { return reconcile.Holding{Whole: h.disk.find(build) != nil} },
	}, h.disk.memory, a.goal)
	h.agent, h.supervisor.done = a, 0
	h.supervisor.announce()
	h.while(500*ms, func() bool {
		a.do(a.tendLink)
		return h.agent == a
	})
}

func (h *host) killAgent() {
	if a := h.agent; a != nil {
		a.hangUp()
		a.hangUpSpares()
	}
	h.agent = nil
}

// do lets something happen to the agent, if it still lives, and then lets it decide.
func (a *agent) do(event func()) {
	if a.agent != a {
		return
	}
	event()
	a.switcher.Searched(a.search.Done())
	actions, wake := a.switcher.Step(a.boot())
	for _, action := range actions {
		a.carryOut(action)
	}
	if wake != 0 && (a.wakeAt <= a.boot() || wake < a.wakeAt) {
		a.wakeAt = wake
		a.later(a.until(wake), func() {})
	}
	a.tendBuilds()
	a.tellNews()
	a.tendSearch()
}

func (a *agent) later(d time.Duration, event func()) { a.after(d, func() { a.do(event) }) }

func (a *agent) carryOut(action reconcile.Action) {
	w := a.w
	switch {
	case action.Save != nil:
		a.later(w.between(ms, 40*ms), func() {
			a.pastDisks = append(a.pastDisks, disk{a.disk.memory, slices.Clone(a.disk.builds)})
			a.disk.memory = action.Save
			a.switcher.Saved(a.boot(), nil)
		})
	case action.Verify != "":
		a.later(w.between(5*ms, 300*ms), func() {
			var err error
			if c := a.disk.find(action.Verify); c == nil || c.damagedAt != 0 {
				a.disk.drop(func(build string) bool { return build == action.Verify })
				err = errors.New("a chunk is missing or damaged")
			}
			a.switcher.Verified(a.boot(), action.Verify, err)
		})
	case action.Recheck != "":
		// A flipped bit leaves no trace, so only the age of the reading protects against it. Something else may touch a file.
		a.later(w.between(0, 20*ms), func() { a.switcher.Rechecked(action.Recheck, w.between(0, 10*ms) > ms) })
	case action.Order != nil:
		if action.Order.Order != nil {
			w.note("%s: %s", a.name, action.Why)
		}
		a.supervisor.take(a, action.Order)
	case action.Ask != nil:
		a.permits.asked(w.now, action.Ask)
		a.ask(action.Ask)
	case action.Proof != nil:
		a.send(&api.HostToRelay{Proof: action.Proof})
	}
}

// tendBuilds stands for the swarm and the cache.
func (a *agent) tendBuilds() {
	for _, stage := range a.switcher.Wants() {
		if build := stage.Build; a.disk.find(build) == nil && !a.fetching[build] {
			a.fetching[build] = true
			a.later(a.w.between(100*ms, 2*time.Second), func() {
				delete(a.fetching, build)
				if slices.ContainsFunc(a.w.stores, func(s *store) bool { return s.holds(build) && talk(s.machine, a.machine) }) {
					a.disk.builds = append(a.disk.builds, copyOnDisk{build: build})
				}
			})
		}
	}
	if keep, ok := a.switcher.Keeps(); ok {
		a.disk.drop(func(build string) bool { return !slices.Contains(keep, build) })
	}
}

func (a *agent) tellNews() {
	var services []*api.ServiceReport
	if report := a.switcher.Report(); report != nil {
		services = append(services, report)
	}
	same := slices.EqualFunc(services, a.report.Services, func(x, y *api.ServiceReport) bool { return proto.Equal(x, y) })
	if a.link != nil && (!same || a.w.now-a.reportedAt >= fleet.ReportEvery) {
		a.report, a.reportedAt = &api.Report{Number: a.report.Number + 1, Services: services}, a.w.now
		a.send(&api.HostToRelay{Report: a.report})
	}
}

func (a *agent) send(m *api.HostToRelay) {
	if l := a.link; l != nil {
		l.send(m)
	}
}

func (l *hostLink) send(m *api.HostToRelay) { l.up.send(func() { l.relay.hear(l, m) }) }

func (l *hostLink) hangUp() {
	l.down.closed = true
	l.up.send(func() { l.relay.leave(l) })
}

func (a *agent) connect(r *relay) *hostLink {
	l := &hostLink{host: a.host, relay: r, up: newPipe(a.machine, r.machine), down: newPipe(r.machine, a.machine)}
	r.join(l)
	a.switcher.Reconnected()
	return l
}

func (a *agent) tendLink() {
	if a.link != nil && a.w.now-a.leaderAt > relayPatience {
		a.hangUp()
	}
	if a.link != nil || a.w.now < a.stalledUntil {
		return
	}
	a.nextRelay++
	if r := a.w.relays[a.nextRelay%len(a.w.relays)]; talk(a.machine, r.machine) {
		a.link = a.connect(r)
		a.leaderAt, a.reportedAt = a.w.now, -fleet.ReportEvery
	} else if r.stallsDials {
		a.stalledUntil = a.w.now + relayPatience
	}
}

func (a *agent) hangUp() {
	if l := a.link; l != nil {
		l.hangUp()
		a.link = nil
	}
}

func (h *host) hear(from *hostLink, m *api.RelayToHost) {
	a := h.agent
	a.do(func() {
		if from != a.link {
			m = a.hearSpare(from, m)
		} else if !m.Leaderless {
			a.leaderAt = h.w.now
		}
		for _, signed := range m.Goals {
			if goal := (&api.Goal{}); open(signed, goal) == nil && a.switcher.Goal(signed, goal) {
				h.w.judge.goalTaken(a, goal)
				a.goal = goal
			}
		}
		if grant := (&api.Grant{}); m.Permit != nil && open(m.Permit.Grant, grant) == nil && a.switcher.Granted(m.Permit, grant) {
			a.grantedAt = h.w.now
			a.permits.answered(h.w.now, m.Permit.Nonce, grant, a.goal)
		}
		if m.Challenge != nil {
			a.switcher.Challenge(m.Challenge)
		}
	})
}
