package world

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/hostdriver"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// redialEvery is how often TCP repeats a request for a connection that gets no answer.
const redialEvery = time.Second

var (
	errRefused = errors.New("connection refused")
	errTimeout = errors.New("timed out")
)

// A hostConn is a simulated connection from a host to a relay. It implements hostdriver.Conn for the host.
//
// Connecting takes two round trips, one for TCP and one for the handshake. The first succeeds even if the relay is
// frozen, because its kernel still answers.
type hostConn struct {
	agent  *agent
	relay  *Relay
	events hostdriver.ConnEvents
	// up is nil until the relay's machine has accepted the connection.
	up, down *pipe

	// These belong to the host's clock. heardAt is on its boot clock, and zero until the connection is established.
	heardAt time.Duration
	// far is the relay's end of the connection, and belongs to the relay's clock.
	far *relayEnd
}

func (a *agent) Dial(node *api.Node, events hostdriver.ConnEvents) hostdriver.Conn {
	relays := a.World.Relays
	relay := relays[slices.IndexFunc(relays, func(r *Relay) bool { return r.Name == node.Name })]
	c := &hostConn{agent: a, relay: relay, events: events, down: newPipe(relay.Process, a.Process, a.Clock.Now())}
	a.conns = append(a.conns, c)
	c.connect()
	a.After(wire.HandshakeTimeout, func() {
		if c.heardAt == 0 {
			c.fail(errTimeout)
		}
	})
	return c
}

func (c *hostConn) connect() {
	host, relay := c.agent.Process, c.relay.Process
	if c.down.closed {
		return
	}
	if relay.poweredOff || !host.reaches(relay) || !relay.reaches(host) {
		host.After(redialEvery, c.connect)
		return
	}
	refused, up := relay.down, newPipe(host, relay, host.Now())
	host.After(2*host.latencyWithLag(relay), func() {
		switch {
		case c.down.closed:
		case refused:
			c.fail(errRefused)
		default:
			c.up = up
			c.up.send(func() { c.relay.accept(c) })
			c.agent.do(c.events.Accepted)
		}
	})
}

func (c *hostConn) establish() {
	c.heardAt = c.agent.boot()
	c.agent.do(c.events.Established)
}

func (c *hostConn) deliver(m *api.RelayToHost) {
	c.heardAt = c.agent.boot()
	c.agent.do(func() { c.events.Received(m) })
}

func (c *hostConn) fail(err error) {
	if !c.down.closed {
		c.Close()
		c.agent.do(func() { c.events.Failed(err) })
	}
}

func (c *hostConn) HeardAt() time.Duration { return c.heardAt }

func (c *hostConn) Send(m *api.HostToRelay, _ time.Duration) error {
	if m.Report != nil {
		m = proto.CloneOf(m) // The relay edits a report as it checks it, and the host goes on using its own.
	}
	c.up.send(func() { c.far.receive(m) })
	return nil
}

func (c *hostConn) Close() {
	if c.down.closed {
		return
	}
	c.down.closed = true
	c.agent.conns = slices.DeleteFunc(c.agent.conns, func(other *hostConn) bool { return other == c })
	if c.up != nil {
		c.up.send(func() { c.far.link.Close() })
	}
}
