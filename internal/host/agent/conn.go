package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/hostdriver"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// memberListTimeout leaves time to pass over several controllers that do not answer.
const memberListTimeout = 10 * time.Second

// A relayConn is a hostdriver.Conn over a real socket. One goroutine dials it and then reads from it.
type relayConn struct {
	loop   *loop
	events hostdriver.ConnEvents
	// ctx ends when the connection is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// conn is set before the driver is told that the connection is established.
	conn    *wire.Conn
	heardAt atomic.Int64
}

func (l *loop) Dial(relay *api.Node, events hostdriver.ConnEvents) hostdriver.Conn {
	c := &relayConn{loop: l, events: events}
	c.ctx, c.cancel = context.WithCancel(l.ctx)
	go func() {
		err := c.dial(relay)
		if err == nil {
			err = markHangUp(c.keepReceiving())
		}
		c.post(func() { events.Failed(err) })
	}()
	return c
}

func (c *relayConn) dial(relay *api.Node) (err error) {
	trace := &httptrace.ClientTrace{ConnectDone: func(_, _ string, err error) {
		if err == nil {
			c.post(c.events.Accepted)
		}
	}}
	if c.conn, err = wire.Dial(httptrace.WithClientTrace(c.ctx, trace), c.loop.Identity, relay, wire.HostLink); err != nil {
		return err
	}
	context.AfterFunc(c.ctx, func() { c.conn.Close() })
	// The time is taken on the loop's goroutine, since the first report cannot be sent any sooner.
	c.post(func() {
		c.heardAt.Store(int64(clock.Boot()))
		c.events.Established()
	})
	return nil
}

// keepReceiving does not wake the loop for one bare acknowledgement after another. Those are nearly all that a host hears.
func (c *relayConn) keepReceiving() error {
	var fanIn uint32
	for wasBare := false; ; {
		m := new(api.RelayToHost)
		if err := c.conn.Receive(m, fleet.MaxRelayToHostBytes); err != nil {
			return err
		}
		c.heardAt.Store(int64(clock.Boot()))
		if m.FanIn <= fanIn {
			m.FanIn = 0 // The driver goes by the largest fan-in, so this one is no news.
		}
		fanIn = max(fanIn, m.FanIn)
		bare := proto.Size(m) == 0
		if !bare || !wasBare {
			c.post(func() { c.events.Received(m) })
		}
		wasBare = bare
	}
}

// post passes an event to the driver, unless the driver has closed the connection by the time that its turn comes.
func (c *relayConn) post(event func()) {
	c.loop.post(func() {
		if c.ctx.Err() == nil {
			event()
		}
	})
}

func (c *relayConn) Send(m *api.HostToRelay, timeout time.Duration) error {
	_ = c.conn.SetWriteDeadline(time.Now().Add(timeout))
	return markHangUp(c.conn.Send(m))
}

func (c *relayConn) HeardAt() time.Duration { return time.Duration(c.heardAt.Load()) }
func (c *relayConn) Close()                 { c.cancel() }

func markHangUp(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		return fmt.Errorf("%w: %w", hostdriver.ErrHungUp, err)
	}
	return err
}

func (l *loop) RefreshMemberList() {
	go func() {
		ctx, cancel := context.WithTimeout(l.ctx, memberListTimeout)
		defer cancel()
		controllers := client.New(l.Identity)
		defer controllers.Close()
		controllers.Patience = 0
		if err := controllers.RefreshMemberList(ctx); err != nil {
			l.Log.Debug("cannot get the member list from the controllers", "error", err)
		}
	}()
}

// renewalPause keeps a relay from making its hosts flood the controllers with renewals.
const renewalPause = 5 * time.Second

// renew fetches a certificate that has the host's present labels.
func (l *loop) renew() {
	if l.renewing.Swap(true) {
		return
	}
	go func() {
		defer l.renewing.Store(false)
		controllers := client.New(l.Identity)
		defer controllers.Close()
		if err := controllers.RenewNow(l.ctx, ""); err != nil && l.ctx.Err() == nil {
			l.Log.Warn("this host's labels have changed, but it could not renew its certificate", "error", err)
		}
		l.post(func() {}) // The driver's next step notices the new labels.
		wait.Sleep(l.ctx, renewalPause)
	}()
}
