package sim

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

const (
	// electionTime is from the loss of a leader until there is another: Raft's two timeouts of 600 ms.
	electionTime = 1200 * ms
	syncTime     = 2 * ms
	// A call is repeated when the leader has changed, or after callTimeout.
	callPoll    = 200 * ms
	callTimeout = 5 * time.Second
)

var fleetSecret = []byte("the fleet's secret")

// A term drives a rollout.Leader as internal/control/controller does. Raft is a delay: an entry is committed after the round
// trip to a majority, and a leader that has lost its majority knows so at once.
type term struct {
	*process
	number uint64
	leader *rollout.Leader
	over   bool

	// These say until when the entries so far keep the log busy.
	committedAt, durableAt time.Duration
	answers                map[*rollout.Proposal]func(state.Result)
	stepping               bool

	sessions  []*session
	goals     map[string]*api.Signed
	absent    []byte
	directory uint64
}

// A session is a relay's or a store's connection to a term.
type session struct {
	*connection
	term *term
	// hear and hangUp run at the far end.
	hear   func(*api.FromLeader)
	hangUp func()
	lost   func(name string)
}

func (w *world) elect() {
	backed := func(c *process) bool { return len(w.roundTrips(c)) > len(w.controllers)/2 }
	if t := w.term; t != nil && backed(t.process) {
		w.backedAt = w.Now()
		return
	} else if t != nil {
		t.over, w.term = true, nil
		for len(t.sessions) > 0 {
			t.drop(t.sessions[0])
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(w.controllers), func(c *process) bool { return !backed(c) })
	if len(candidates) == 0 {
		return
	}
	if w.terms == 0 || w.Now() >= w.backedAt+electionTime {
		w.terms++
		random := w.Rand("term", w.terms)
		w.term = newTerm(candidates[random.IntN(len(candidates))], w.terms, random)
	}
}

// roundTrips are those to the controllers that c can talk to, itself included, nearest first.
func (w *world) roundTrips(c *process) (trips []time.Duration) {
	for _, other := range w.controllers {
		if c.talks(other) {
			trips = append(trips, 2*w.latency(c.Region, other.Region))
		}
	}
	slices.Sort(trips)
	return trips
}

func newTerm(c *process, number uint64, random *rand.Rand) *term {
	t := &term{process: c, number: number, answers: map[*rollout.Proposal]func(state.Result){}, goals: map[string]*api.Signed{}}
	t.leader = rollout.NewLeader(c.w.state, t.stamp(),
		rollout.Config{Begin: &api.BeginTerm{}, Secret: fleetSecret, Entropy: entropy{random}})
	t.while(rollout.StepEvery, func() bool { t.step(); return !t.over })
	t.while(fleet.HeartbeatEvery, func() bool { t.beat(); return !t.over })
	return t
}

type entropy struct{ *rand.Rand }

func (e entropy) Read(b []byte) (int, error) {
	for i := range b {
		b[i] = byte(e.Uint32())
	}
	return len(b), nil
}

func (t *term) stamp() *api.Stamp { return stamp(t.now()) }

// later is after, for as long as the term lasts.
func (t *term) later(d time.Duration, do func()) {
	t.after(d, func() {
		if !t.over {
			do()
		}
	})
}

func (t *term) wake() {
	if !t.stepping {
		t.stepping = true
		t.later(ms, func() { t.stepping = false; t.step() })
	}
}

func (t *term) step() {
	if t.over {
		return
	}
	effects := t.leader.Step(t.stamp())
	for _, p := range effects.Proposals {
		t.propose(p)
	}
	news := &api.FromLeader{Challenges: effects.Challenges}
	for _, goal := range effects.Goals {
		t.goals[goal.Service] = sign(goal)
		news.Goals = append(news.Goals, t.goals[goal.Service])
	}
	if len(news.Goals)+len(news.Challenges) > 0 {
		t.tell(news)
	}
	for _, svc := range t.w.services {
		if record, err := t.w.state.Service(svc.Name); err == nil && t.leader.MayShow(record) {
			svc.show(t.now(), record)
		}
	}
}

func (t *term) majorityTrip() time.Duration { return t.w.roundTrips(t.process)[len(t.w.controllers)/2] }

func (t *term) propose(p *rollout.Proposal) {
	t.committedAt = max(t.committedAt, t.now()+t.majorityTrip()+syncTime)
	t.later(t.committedAt-t.now(), func() {
		state := t.w.state
		result := state.Apply(state.Index()+1, proto.CloneOf(p.Command))
		t.leader.Settled(p, true)
		answer, index := t.answers[p], state.Index()
		delete(t.answers, p)
		t.makeDurable(func() {
			t.leader.Durable(t.stamp(), index)
			t.tell(&api.FromLeader{Catalogue: t.catalogue()})
			if t.wake(); answer != nil {
				answer(result)
			}
		})
		t.wake()
	})
}

// secure waits for one controller more than a majority to have an entry, or else for a store to mark it.
func (t *term) makeDurable(then func()) {
	var ways []time.Duration
	if trips, majority := t.w.roundTrips(t.process), len(t.w.controllers)/2+1; len(trips) > majority {
		ways = append(ways, trips[majority]-trips[majority-1])
	}
	for _, s := range t.w.stores {
		if t.talks(s.process) {
			ways = append(ways, 2*t.w.latency(t.Region, s.Region)+syncTime)
		}
	}
	if len(ways) == 0 {
		t.later(callPoll, func() { t.makeDurable(then) })
		return
	}
	t.durableAt = max(t.durableAt, t.now()+slices.Min(ways))
	t.later(t.durableAt-t.now(), then)
}

// catalogue is a copy, since the replicated state's own belongs to this clock.
func (t *term) catalogue() *api.Catalogue { return proto.CloneOf(t.w.state.Catalogue()) }

func (t *term) beat() {
	if t.over {
		return
	}
	news := &api.FromLeader{}
	if t.directory != t.w.state.AllHosts().GetCardinality() {
		news.Directory, t.directory = t.w.state.HostsSince(0), t.w.state.AllHosts().GetCardinality()
	}
	if absent := t.leader.Absent(); absent != nil && !bytes.Equal(fleet.EncodeHosts(absent), t.absent) {
		t.absent = fleet.EncodeHosts(absent)
		news.AbsentHosts = t.absent
	}
	t.tell(news)
}

func (t *term) tell(m *api.FromLeader) {
	m.Term = t.number
	for _, s := range t.sessions {
		s.tell(m)
	}
}

func (s *session) tell(m *api.FromLeader) { s.down.send(func() { s.hear(m) }) }

// say sends the leader a message from the far end.
func (s *session) say(m *api.ToLeader) { s.up.send(func() { s.term.hear(s, m) }) }

func (t *term) hear(s *session, m *api.ToLeader) {
	if m.Asks != nil {
		t.later(t.majorityTrip(), func() {
			reply := &api.GrantReply{Root: m.Asks.Root, Grant: sign(t.leader.Grant(t.stamp(), m.Asks))}
			s.tell(&api.FromLeader{Term: t.number, Grants: []*api.GrantReply{reply}})
		})
	}
	for _, batch := range m.Proofs {
		t.leader.Proofs(batch)
	}
	if m.Summary != nil {
		must(t.leader.Summary(s.up.from.Name, m.Summary))
	}
	if m.Inventory != nil {
		t.leader.Inventory(s.up.from.Name, m.Inventory)
	}
	t.wake()
}

// tendSessions connects the relays and stores to the leader, and parts those that have lost it.
func (w *world) tendSessions() {
	t := w.term
	if t == nil || !t.leader.Begun() {
		return
	}
	for _, s := range slices.Clone(t.sessions) {
		if s.broken(fleet.LinkTimeout) {
			t.drop(s)
		}
	}
	for _, r := range w.relays {
		if r.session == nil && r.talks(t.process) {
			r.link(t.attach(r.process, t.leader.RelayLost))
		}
	}
	for _, s := range w.stores {
		if s.session == nil && s.talks(t.process) {
			s.link(t.attach(s.process, t.leader.StoreLost))
		}
	}
}

func (t *term) attach(p *process, lost func(name string)) *session {
	s, state := &session{connection: connect(p, t.process), term: t, lost: lost}, t.w.state
	t.sessions = append(t.sessions, s)
	first := &api.FromLeader{
		Term: t.number, MemberList: sign(state.MemberList()), Directory: state.HostsSince(0), AbsentHosts: t.absent,
		Catalogue: t.catalogue(),
	}
	for _, svc := range t.w.services {
		if goal := t.goals[svc.Name]; goal != nil {
			first.Goals = append(first.Goals, goal)
		}
	}
	s.tell(first)
	return s
}

func (t *term) drop(s *session) {
	t.sessions, s.closed = slices.DeleteFunc(t.sessions, func(other *session) bool { return other == s }), true
	s.lost(s.up.from.Name)
	s.hangUp()
}

// call runs ask at the leader, again and again until it has had reply run something here. If no leader can be reached
// for as long as a client's patience lasts, it runs refused instead, unless that is nil.
func (p *process) call(ask func(t *term, reply func(do func())), refused func()) {
	var asked *term
	began, askedAt, over := p.now(), p.now(), false
	life := p.life
	try := func() bool {
		t := p.w.term
		switch {
		case over:
		case t != nil && p.reaches(t.process) && (t != asked || p.now() > askedAt+callTimeout):
			asked, askedAt = t, p.now()
			reply := func(do func()) {
				t.send(p, func() {
					if !over && p.life == life {
						over = true
						do()
					}
				})
			}
			p.send(t.process, func() { t.onceBegun(func() { ask(t, reply) }) })
		case asked == nil && refused != nil && p.now() > began+client.DefaultPatience:
			over = true
			refused()
		}
		return !over
	}
	try()
	p.while(callPoll, try)
}

func (t *term) onceBegun(do func()) {
	if !t.leader.Begun() {
		t.later(rollout.StepEvery, func() { t.onceBegun(do) })
	} else if !t.over {
		do()
	}
}

var errNoMajority = errors.New("no majority of controllers can be reached")

// order has a command carried out. One with a key is an operator's, and is refused if there is no leader. The others
// wait for one.
func (p *process) order(cmd *api.Command, then func(state.Result)) {
	cmd.By = p.Name
	var refused func()
	if cmd.Key != "" {
		refused = func() { then(state.Result{Err: errNoMajority}) }
	}
	p.call(func(t *term, reply func(func())) {
		t.order(proto.CloneOf(cmd), func(r state.Result) { reply(func() { then(r) }) })
	}, refused)
}

func (t *term) order(cmd *api.Command, answer func(state.Result)) {
	t.later(t.majorityTrip(), func() {
		p, now, err := t.leader.Order(t.stamp(), cmd)
		if err != nil {
			answer(state.Result{Err: err})
			return
		}
		if t.answers[p] = answer; now {
			t.propose(p)
		}
		t.wake()
	})
}
