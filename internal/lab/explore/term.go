package explore

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

var fleetSecret = []byte("the fleet's secret")

// A term drives a rollout.Leader as internal/control/controller does.
type term struct {
	*controller
	number uint64
	// state is the controller's own until the term is over.
	state  *state.State
	leader *rollout.Leader
	over   bool
	// doubtUntil is when a leader that has lost its majority finds out.
	doubtUntil time.Duration

	pending  []*rollout.Proposal
	stepping bool
	goal     *api.Signed
	sessions []*session
	// storesHeard is when each store last spoke.
	storesHeard map[*store]time.Duration
}

func newTerm(c *controller, number uint64, amnesic bool) *term {
	t := &term{controller: c, number: number, state: c.state, storesHeard: map[*store]time.Duration{}}
	t.leader = rollout.NewLeader(c.state, c.stamp(), rollout.Config{
		Begin: &api.BeginTerm{LostEntries: amnesic, MinSerial: number * 1000}, Secret: fleetSecret, Entropy: c.w.entropy,
	})
	c.term = t
	t.while(100*ms, func() bool { t.tick(); return !t.over })
	t.while(fleet.HeartbeatEvery, func() bool { t.tell(&api.FromLeader{}); return !t.over })
	t.wake()
	return t
}

func (t *term) live() bool { return t != nil && !t.over }

func (t *term) end() {
	if !t.live() {
		return
	}
	t.over, t.controller.term = true, nil
	for _, s := range t.sessions {
		s.up.closed = true
		s.down.send(s.relayHangsUp)
	}
}

func (t *term) tick() {
	w := t.w
	switch {
	case t.over:
		return
	case w.log.backs(t):
		t.doubtUntil = 0
	case t.doubtUntil == 0:
		t.doubtUntil = w.now + w.between(500*ms, 8*time.Second)
	case w.now > t.doubtUntil:
		w.note("%s steps down", t.name)
		t.end()
		return
	}

	for _, s := range slices.Clone(t.sessions) {
		if s.up.silentFor() > fleet.LinkTimeout {
			t.drop(s)
		}
	}
	for _, s := range w.stores {
		if talk(t.machine, s.machine) {
			t.storesHeard[s] = w.now
			t.leader.Inventory(s.name, &api.Inventory{Builds: s.builds})
		} else if w.now-t.storesHeard[s] > fleet.LinkTimeout {
			t.leader.StoreLost(s.name)
		}
	}
	t.commit()
	t.makeDurable()
	t.step()
}

func (t *term) wake() {
	if !t.stepping {
		t.stepping = true
		t.after(ms, func() { t.stepping = false; t.step() })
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
		t.w.judge.goalShown(goal)
		t.goal = sign(goal)
		news.Goals = append(news.Goals, t.goal)
	}
	if len(news.Goals)+len(news.Challenges) > 0 {
		t.tell(news)
	}
	if svc := t.state.Services()[0]; t.leader.MayShow(svc) {
		t.w.judge.shown(t, svc)
	}
}

func (t *term) propose(p *rollout.Proposal) {
	if t == t.w.log.current {
		t.w.judge.proposed(p.Command)
	}
	t.pending = append(t.pending, p)
	t.after(t.w.between(5*ms, 150*ms), t.commit)
}

func (t *term) commit() {
	log := t.w.log
	if !log.backs(t) || len(t.pending) == 0 {
		return
	}
	for _, p := range t.pending {
		log.append(p.Command)
		t.catchUp(log.entries)
		t.leader.Settled(p, true)
	}
	t.pending, log.amnesic = nil, false
	t.after(t.w.between(0, 60*ms), t.makeDurable)
	t.wake()
}

// secure needs one controller more than a majority, or else a store.
func (t *term) makeDurable() {
	log := t.w.log
	witnessed := slices.ContainsFunc(t.w.stores, func(s *store) bool { return talk(t.machine, s.machine) })
	if log.backs(t) && t.leader.Begun() && (witnessed || log.backers(t.controller) > log.majority()) {
		log.durable = len(log.entries)
		t.leader.Durable(t.stamp(), uint64(log.durable))
	}
}

// confirmed runs then if a majority backs the term after the call. The leader can freeze between the two.
func (t *term) confirmed(then func()) {
	t.after(t.w.between(ms, 80*ms), func() {
		if t.w.log.backs(t) {
			t.after(t.w.between(ms, 80*ms), then)
		}
	})
}

func (t *term) order(cmd *api.Command) {
	t.confirmed(func() {
		if t.over || !t.leader.Begun() {
			return
		}
		if p, now, err := t.leader.Order(t.stamp(), cmd); err == nil && now {
			t.propose(p)
		}
		t.wake()
	})
}

func (t *term) tell(m *api.FromLeader) {
	m.Term = t.number
	for _, s := range t.sessions {
		s.tellRelay(m)
	}
}

func (t *term) attach(s *session) {
	for _, old := range slices.Clone(t.sessions) {
		if old.relay == s.relay {
			t.drop(old)
		}
	}
	t.sessions = append(t.sessions, s)
	first := &api.FromLeader{Term: t.number}
	if t.goal != nil {
		first.Goals = []*api.Signed{t.goal}
	}
	s.tellRelay(first)
}

func (t *term) drop(s *session) {
	t.sessions = slices.DeleteFunc(t.sessions, func(other *session) bool { return other == s })
	s.up.closed = true
	s.down.send(s.relayHangsUp)
	t.leader.RelayLost(s.relay.name)
}

func (t *term) hear(s *session, m *api.ToLeader) {
	if m.Asks != nil {
		t.confirmed(func() {
			reply := &api.GrantReply{Root: m.Asks.Root, Grant: sign(t.leader.Grant(t.stamp(), m.Asks))}
			s.tellRelay(&api.FromLeader{Term: t.number, Grants: []*api.GrantReply{reply}})
		})
	}
	for _, batch := range m.Proofs {
		t.leader.Proofs(batch)
	}
	if m.Summary != nil {
		if err := t.leader.Summary(s.relay.name, m.Summary); err != nil {
			t.w.violate("bug", "the leader could not read a summary: %v", err)
		}
	}
	if m.Summary != nil || len(m.Proofs) > 0 {
		t.wake()
	}
}
