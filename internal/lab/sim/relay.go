package sim

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/relay/aggregate"
)

const (
	// A host gives up on a silent relay after relayPatience, and looks for one every redialEvery.
	relayPatience = 3 * time.Second
	redialEvery   = 400 * ms
)

// A relay drives an aggregate.Relay as internal/relay does.
type relay struct {
	*process
	core    *aggregate.Relay
	planner *aggregate.Planner
	session *session
	leader  *aggregate.Leader
	links   map[*aggregate.Host]*hostLink
	pumpAt  time.Duration
}

// A hostLink is a host's connection to a relay.
type hostLink struct {
	*connection
	host   *host
	relay  *relay
	handle *aggregate.Host
}

func newRelay(p *process) *relay {
	r := &relay{process: p}
	p.start = func() {
		r.core, r.planner, r.links, r.pumpAt = aggregate.New(open), &aggregate.Planner{}, map[*aggregate.Host]*hostLink{}, 0
		r.while(aggregate.ExpireEvery, func() bool {
			r.core.Expire(r.now())
			r.core.Place(r.planner.Plan(r.core.Survey()))
			r.pump()
			return true
		})
	}
	return r
}

func (r *relay) link(s *session) {
	core, leader := r.core, r.core.Link()
	r.session, r.leader = s, leader
	s.hear = func(m *api.FromLeader) {
		must(core.FromLeader(r.now(), leader, m))
		r.pump()
	}
	s.hangUp = func() {
		core.Unlink(leader)
		r.session = nil
	}
}

// pump sends all that is due, and comes back for what soon will be.
func (r *relay) pump() {
	for _, handle := range r.core.Woken() {
		for m := r.core.ToHost(r.now(), handle); m != nil; m = r.core.ToHost(r.now(), handle) {
			l, m := r.links[handle], m
			l.down.send(func() { l.host.hear(m) })
		}
	}
	if r.session == nil || r.session.down.life != r.life {
		return
	}
	if m := r.core.ToLeader(r.now(), r.leader); m != nil {
		r.session.say(m)
	}
	if due := r.core.Due(r.leader); due != aggregate.Never && (r.pumpAt <= r.now() || due < r.pumpAt) {
		r.pumpAt = due
		r.after(due-r.now(), r.pump)
	}
}

func (l *hostLink) say(m *api.HostToRelay) {
	l.up.send(func() {
		must(l.relay.core.FromHost(l.relay.now(), l.handle, m))
		l.relay.pump()
	})
}

// tendHosts connects each host to a relay, in its own region if it can.
func (w *world) tendHosts() {
	if w.Now() < w.hostsTendedAt+redialEvery {
		return
	}
	w.hostsTendedAt = w.Now()
	for _, h := range w.doubtful {
		if l := h.link; l != nil && l.broken(relayPatience) {
			if l.closed, h.link = true, nil; l.relay.life == l.up.life {
				delete(l.relay.links, l.handle)
				l.relay.core.Leave(l.handle)
			}
		}
		if h.link != nil || !h.running() {
			continue
		}
		relays := slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return !h.talks(r.process) })
		if local := slices.DeleteFunc(slices.Clone(relays), func(r *relay) bool { return r.Region != h.Region }); len(local) > 0 {
			relays = local
		}
		if len(relays) > 0 {
			r := relays[int(h.node.Number)%len(relays)]
			h.link = &hostLink{connection: connect(h.process, r.process), host: h, relay: r}
			h.link.handle, _ = r.core.Join(h.node)
			r.links[h.link.handle] = h.link
			h.after(0, h.reconnected)
		}
	}
	w.doubtful = slices.DeleteFunc(w.doubtful, func(h *host) bool {
		h.sure = h.link != nil && h.talks(h.link.relay.process)
		return h.sure
	})
}

// doubtHosts has every host's link looked at again.
func (w *world) doubtHosts() {
	for _, h := range w.hosts {
		if h.sure {
			h.sure, h.link.talkedAt = false, w.hostsTendedAt
		}
	}
	w.doubtful = append(w.doubtful[:0], w.hosts...)
}
