package agent

import (
	"context"
	"net/http/httptrace"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// A search joins a reconcile.Search to the network.
type search struct {
	reconcile.Search
	spares []*wire.Conn
	// ctx ends when the spare connections are hung up. It is nil while none has been dialled.
	ctx    context.Context
	hangUp context.CancelFunc
}

// tendSearch lets the search decide, and carries out what it says. It returns when to look again.
func (c *control) tendSearch() time.Duration {
	s, now := &c.search, clock.Boot()
	host := reconcile.Situation{Region: c.Identity.Node().Region, Relays: c.relays}
	if c.link.conn != nil {
		host.Linked = c.link.conn.Peer().Name
	}
	for _, service := range c.services {
		host.Need = max(host.Need, service.need)
	}

	wasDone := s.Done()
	effects := s.Step(now, host)
	if effects.HangUp && s.ctx != nil {
		s.hangUp()
		s.ctx, s.spares = nil, nil
	}
	for _, relay := range effects.Dial {
		if s.ctx == nil {
			c.Log.Info("nothing healthy is running and no permit comes: trying the other relays")
			s.ctx, s.hangUp = context.WithCancel(c.ctx)
		}
		go c.visit(s.ctx, relay)
	}
	if s.Done() == wasDone {
		return effects.Wake
	}
	for _, service := range c.services {
		service.stir()
	}
	return now
}

// visit holds a spare connection to a relay until the context ends.
func (c *control) visit(ctx context.Context, relay *api.Node) {
	s := &c.search
	post := func(event func()) {
		c.post(func() {
			if ctx.Err() == nil {
				event()
			}
		})
	}
	defer post(func() { s.Finished(relay.Name) })

	taken := &httptrace.ClientTrace{ConnectDone: func(_, _ string, err error) {
		if err == nil {
			post(func() { s.Progressed(clock.Boot(), relay.Name) })
		}
	}}
	conn, err := wire.Dial(httptrace.WithClientTrace(ctx, taken), c.Identity, relay, wire.HostLink)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	post(func() {
		s.Progressed(clock.Boot(), relay.Name)
		s.spares = append(s.spares, conn)
		for _, service := range c.services {
			service.stir().Reconnected()
		}
	})
	for {
		m := new(api.RelayToHost)
		if conn.Receive(m, fleet.MaxRelayToHostBytes) != nil {
			return
		}
		post(func() { c.hearSpare(conn, m) })
	}
}

// hearSpare takes only what is signed. The host's neighbours, and its challenges, are for its own relay to give.
func (c *control) hearSpare(conn *wire.Conn, m *api.RelayToHost) {
	relay := conn.Peer().Name
	c.search.Spoke(clock.Boot(), relay)
	if m.Permit != nil {
		c.search.Finished(relay)
	}
	if err := c.hear(&api.RelayToHost{MemberList: m.MemberList, Goals: m.Goals, Permit: m.Permit}); err != nil {
		c.Log.Warn("hanging up on a relay", "relay", relay, "error", err)
		conn.Close()
	}
}

// ask sends an ask over the link, and over every spare connection.
func (c *control) ask(ask *api.Ask) {
	m := &api.HostToRelay{Ask: ask}
	c.send(m)
	c.search.spares = slices.DeleteFunc(c.search.spares, func(conn *wire.Conn) bool {
		_ = conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		return conn.Send(m) != nil
	})
}
