package relay

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/relay/relaydriver"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// A host that sends more than this is read more slowly, so that it cannot keep the relay from serving the others.
const (
	hostMessagesPerSecond = 200
	hostMessageBurst      = 1000
)

// A hostConn is the relaydriver.HostConn of one host. It has one reader, and at most one writer: none while it is idle.
type hostConn struct {
	relay *relay
	conn  *wire.Conn
	// maxBytes limits the next message. Only the reader uses it.
	maxBytes int
	// eventPace is nil until the host has sent an event. Only the reader uses it.
	eventPace *rate.Limiter

	// The rest is under the relay's lock.
	link *relaydriver.HostLink
	// receiving is set while the reader hands a message to the driver. If that wakes this same host, woken is set and the
	// reader does the writing. Most events are a report and its answer, and a goroutine for each would be much of their cost.
	receiving, woken bool
}

func (h *hostConn) Close() { h.conn.Close() }

func (h *hostConn) Wake() {
	if h.receiving {
		h.woken = true
	} else {
		h.relay.running.Go(h.flush)
	}
}

// serveHost reads from one host until its connection ends.
func (r *relay) serveHost(ctx context.Context, conn *wire.Conn) {
	defer conn.Close()
	h := &hostConn{relay: r, conn: conn}
	var err error
	r.locked(func(time.Duration) {
		h.link, err = r.driver.AttachHost(conn.Peer(), h)
		h.maxBytes = r.driver.MaxFromHostBytes()
	})
	if err != nil {
		r.log.Warn("refusing a host", "host", conn.Peer().Name, "reason", err)
		return
	}
	r.locked(func(time.Duration) { r.introduced[conn] = 0 })
	defer r.locked(func(time.Duration) {
		h.link.Close()
		delete(r.introduced, conn)
	})

	pace := rate.NewLimiter(hostMessagesPerSecond, hostMessageBurst)
	for pace.Wait(ctx) == nil {
		m := &api.HostToRelay{}
		_ = conn.SetReadDeadline(time.Now().Add(relaydriver.HostTimeout))
		if err := conn.Receive(m, h.maxBytes); err != nil {
			r.log.Debug("a host left", "host", conn.Peer().Name, "reason", err)
			return
		}
		if err := h.receive(m); err != nil {
			r.log.Warn("disconnecting a host", "host", conn.Peer().Name, "reason", err)
			return
		}
		h.takeEvents(m.Events)
	}
}

func (h *hostConn) receive(m *api.HostToRelay) (err error) {
	var woken bool
	h.relay.locked(func(now time.Duration) {
		h.receiving, h.woken = true, false
		err = h.link.Receive(now, m)
		h.receiving, woken = false, h.woken
		h.maxBytes = h.relay.driver.MaxFromHostBytes()
	})
	if woken {
		h.flush()
	}
	return err
}

// flush writes to the host until it has been sent everything.
func (h *hostConn) flush() {
	for {
		var m *api.RelayToHost
		h.relay.locked(func(now time.Duration) { m = h.link.Next(now) })
		if m == nil {
			return
		}
		_ = h.conn.SetWriteDeadline(time.Now().Add(relaydriver.HostTimeout))
		if err := h.conn.Send(m); err != nil {
			h.conn.Close() // The reader then fails, and closes the link.
			return
		}
	}
}
