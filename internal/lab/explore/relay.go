package explore

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/relay/aggregate"
)

// A relay drives an aggregate.Relay as internal/relay does, unless it has been stolen.
type relay struct {
	*machine
	core     *aggregate.Relay
	sessions []*session
	links    map[*aggregate.Host]*hostLink
	pumpAt   time.Duration

	// stallsDials says that its machine takes connections although it is frozen, so that a host has to wait to find out.
	stallsDials bool

	stolen bool
	// said is what it has told each host, for a thief to say again.
	said map[*host][]*api.RelayToHost
}

// A session is a relay's connection to a term.
type session struct {
	relay    *relay
	term     *term
	handle   *aggregate.Leader
	up, down *pipe
}

// A hostLink is a host's connection to a relay.
type hostLink struct {
	host     *host
	relay    *relay
	handle   *aggregate.Host
	up, down *pipe
}

func newRelay(w *world, name string) *relay {
	r := &relay{machine: w.newMachine(name), said: map[*host][]*api.RelayToHost{}}
	r.start()
	return r
}

func (r *relay) start() {
	r.core, r.sessions, r.links, r.pumpAt = aggregate.New(open), nil, map[*aggregate.Host]*hostLink{}, 0
	r.while(aggregate.ExpireEvery, func() bool { r.tick(); return true })
}

func (r *relay) tick() {
	for _, s := range slices.Clone(r.sessions) {
		if s.down.silentFor() > fleet.LinkTimeout {
			s.relayHangsUp()
		} else {
			s.up.send(func() {})
		}
	}
	for _, c := range r.w.log.controllers {
		t := c.term
		linked := slices.ContainsFunc(r.sessions, func(s *session) bool { return s.term == t })
		if t.live() && t.leader.Begun() && !linked && talk(r.machine, c.machine) {
			s := &session{
				relay: r, term: t, handle: r.core.Link(), up: newPipe(r.machine, c.machine),
				down: newPipe(c.machine, r.machine),
			}
			r.sessions = append(r.sessions, s)
			t.attach(s)
		}
	}
	r.core.Expire(r.boot())
	r.pump()
}

func (s *session) relayHangsUp() {
	s.down.closed = true
	s.relay.sessions = slices.DeleteFunc(s.relay.sessions, func(other *session) bool { return other == s })
	s.relay.core.Unlink(s.handle)
}

func (s *session) tellRelay(m *api.FromLeader) {
	s.down.send(func() {
		if err := s.relay.core.FromLeader(s.relay.boot(), s.handle, m); err != nil {
			s.relay.w.violate("bug", "%s could not take the leader's message: %v", s.relay.name, err)
		}
		s.relay.pump()
	})
}

func (r *relay) join(l *hostLink) {
	handle, replaced := r.core.Join(l.host.Node)
	if old := r.links[replaced]; old != nil {
		old.up.closed = true
		delete(r.links, replaced)
	}
	l.handle, r.links[handle] = handle, l
}

func (r *relay) leave(l *hostLink) {
	l.up.closed = true
	delete(r.links, l.handle)
	r.core.Leave(l.handle)
	r.pump()
}

func (r *relay) hear(l *hostLink, m *api.HostToRelay) {
	if err := r.core.FromHost(r.boot(), l.handle, m); err != nil {
		r.w.violate("bug", "%s could not take a message from %s: %v", r.name, l.host.name, err)
	}
	r.pump()
}

// pump sends all that is due, and comes back for what soon will be.
func (r *relay) pump() {
	for _, handle := range r.core.Woken() {
		for m := r.core.ToHost(r.boot(), handle); m != nil; m = r.core.ToHost(r.boot(), handle) {
			if l := r.links[handle]; l != nil {
				r.tellHost(l, m)
			}
		}
	}
	due := aggregate.Never
	for _, s := range r.sessions {
		if m := r.core.ToLeader(r.boot(), s.handle); m != nil {
			if r.stolen {
				m = r.flatter(m)
			}
			s.up.send(func() { s.term.hear(s, m) })
		}
		due = min(due, r.core.Due(s.handle))
	}
	if due != aggregate.Never && (r.pumpAt <= r.boot() || due < r.pumpAt) {
		r.pumpAt = due
		r.after(r.until(due), r.pump)
	}
}

func (r *relay) tellHost(l *hostLink, m *api.RelayToHost) {
	send := func(m *api.RelayToHost) { l.down.send(func() { l.host.hear(l, m) }) }
	if m.Permit != nil || len(m.Goals) > 0 {
		r.said[l.host] = append(r.said[l.host], m)
	}
	switch {
	case !r.stolen:
		send(m)
	case len(m.Goals) > 0 && r.w.chance(0.5):
		// It keeps the news from the host.
	case m.Permit != nil:
		r.after(r.w.between(0, 5*time.Second), func() { send(m) })
	default:
		send(m)
		if said := r.said[l.host]; len(said) > 0 {
			send(pick(r.w, said))
		}
	}
}

// flatter has every host present and healthy, and none failing, and passes off one host's proof as everybody's.
func (r *relay) flatter(honest *api.ToLeader) *api.ToLeader {
	m, all := proto.CloneOf(honest), roaring.New()
	all.AddRange(1, uint64(len(r.w.hosts))+1)
	if release := r.w.log.service().Running().GetRelease(); release != nil {
		everyone := fleet.EncodeHosts(all)
		m.Summary = &api.Summary{PresentHosts: everyone, Aggregates: []*api.Aggregate{{Service: serviceName, Facts: []*api.FactSet{
			{Fact: &api.Fact{Kind: api.Fact_KIND_HOLDS, Subject: release.Build}, Hosts: everyone},
			{Fact: &api.Fact{Kind: api.Fact_KIND_HEALTHY, Subject: release.Id}, Hosts: everyone},
		}}}}
	}
	for _, batch := range m.Proofs {
		for _, number := range all.ToArray() {
			batch.Hosts, batch.Macs = append(batch.Hosts, number), append(batch.Macs, batch.Macs[0])
		}
	}
	return m
}
