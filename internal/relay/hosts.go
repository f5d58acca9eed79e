package relay

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/relay/aggregate"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// hostTimeout is how long a host may say nothing, or take nothing, before the relay hangs up. Its report has
	// expired long before, however large the fan-in.
	hostTimeout = 4 * fleet.ReportLife

	// A host that says more than this is read more slowly, so that it cannot keep the relay from the others.
	hostMessagesPerSecond = 200
	hostMessageBurst      = 1000
)

// serveHost reads from one host until it goes.
func (r *relay) serveHost(ctx context.Context, conn *wire.Conn) {
	defer conn.Close()

	var refused error
	if r.update(func(time.Duration) { refused = r.core.Admit(conn.Peer()) }); refused != nil {
		r.log.Warn("turning a host away", "host", conn.Peer().Name, "reason", refused)
		return
	}
	var h *aggregate.Host
	r.update(func(time.Duration) {
		var replaced *aggregate.Host
		h, replaced = r.core.Join(conn.Peer())
		r.hosts[h] = conn
		if old := r.hosts[replaced]; old != nil {
			old.Close()
		}
	})
	defer r.update(func(time.Duration) {
		r.core.Leave(h)
		delete(r.hosts, h)
	})

	pace := rate.NewLimiter(hostMessagesPerSecond, hostMessageBurst)
	for pace.Wait(ctx) == nil {
		m := &api.HostToRelay{}
		_ = conn.SetReadDeadline(time.Now().Add(hostTimeout))
		err := conn.Receive(m, fleet.MaxHostToRelayBytes)
		if err != nil {
			r.log.Debug("a host left", "host", conn.Peer().Name, "reason", err)
			return
		}
		if r.updateFor(h, func(now time.Duration) { err = r.core.FromHost(now, h, m) }) {
			r.tell(h, conn)
		}
		if err != nil {
			r.log.Warn("hanging up on a host", "host", conn.Peer().Name, "reason", err)
			return
		}
	}
}

// tell writes to one host until it has been told everything. The core wakes a host only once for each such run, so
// there is one writer at most, and an idle host has none.
func (r *relay) tell(h *aggregate.Host, conn *wire.Conn) {
	for {
		r.mu.Lock()
		m := r.core.ToHost(clock.Boot(), h)
		if m.GetPermit() != nil {
			r.permits++
		}
		r.mu.Unlock()
		if m == nil {
			return
		}
		_ = conn.SetWriteDeadline(time.Now().Add(hostTimeout))
		if err := conn.Send(m); err != nil {
			conn.Close() // and the reader does the rest
			return
		}
	}
}
