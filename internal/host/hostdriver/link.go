package hostdriver

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/failover"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
)

const (
	writeTimeout = time.Second
	// overlap is how long a replaced connection stays open. The old relay goes on counting the host until the new relay's
	// count has reached the leader.
	overlap = 500 * time.Millisecond
)

// ErrHungUp marks the error of a connection that the relay has closed.
var ErrHungUp = errors.New("the relay closed the connection")

// A Conn is a connection to a relay, from the start of its dial.
type Conn interface {
	// Send may be called once the connection is established. It blocks for at most timeout.
	Send(m *api.HostToRelay, timeout time.Duration) error
	// HeardAt returns when the connection was established, or last brought a message.
	HeardAt() time.Duration
	// Close ends the connection or its dial. No event follows it.
	Close()
}

// ConnEvents are what can happen to a Conn, in this order. Any of them can be followed by Failed.
type ConnEvents interface {
	// Accepted says that the relay's machine has taken the connection, and Established that the handshake is complete.
	Accepted()
	Established()
	// Received may be skipped for a bare acknowledgement that follows another, unless it shows a larger fan-in.
	Received(m *api.RelayToHost)
	Failed(err error)
}

// A link carries out the decisions of a failover.Link.
type link struct {
	failover.Link
	// current is nil while there is no connection, and dials are the attempts to make a new one.
	current *linkConn
	dials   []*linkConn
	// lastDialError is kept for the log.
	lastDialError error
	// replaced is the previous connection, which stays open until closeAt.
	replaced *linkConn
	closeAt  time.Duration
	// stale says that the connection has been lost since the failover.Link's last step.
	stale bool
}

// A linkConn is a connection that is, was or may become the host's link.
type linkConn struct {
	Conn
	agent *Agent
	relay *api.Node
}

func (a *Agent) stepLink(now time.Duration) (wake time.Duration) {
	l := &a.link
	var host failover.Situation
	for _, s := range a.services {
		host.Blocked = host.Blocked || s.machine.NeedsAnotherRelay()
		host.Searching = host.Searching || s.need == reconcile.NeedsMoreRelays
	}
	if l.current != nil {
		host.HeardAt = l.current.HeardAt()
	}

	effects := l.Step(now, host)
	l.stale = false
	if effects.Disconnect {
		a.disconnect(fmt.Errorf("it left a report unanswered for over %v", fleet.ReportAckTimeout))
	}
	if effects.AbandonDials {
		for _, c := range l.dials {
			c.Close()
		}
		l.dials = nil
	}
	if effects.Dial != nil {
		c := &linkConn{agent: a, relay: effects.Dial}
		c.Conn = a.Env.Dial(c.relay, c)
		l.dials = append(l.dials, c)
	}
	if effects.RefreshMemberList {
		a.Env.RefreshMemberList()
	}
	if effects.Unreachable {
		a.Log.Warn("no relay can be reached; still trying", "relays", len(l.Relays()), "error", l.lastDialError)
	}
	if now >= l.closeAt {
		l.closeReplaced()
	}
	return earliest(effects.Wake, l.closeAt)
}

func (l *link) closeReplaced() {
	if l.replaced != nil {
		l.replaced.Close()
	}
	l.replaced, l.closeAt = nil, 0
}

// racing reports whether the connection's dial still matters. The race can end between two steps.
func (c *linkConn) racing() bool {
	return c.agent.link.Dialling() && slices.Contains(c.agent.link.dials, c)
}

func (c *linkConn) leaveRace() {
	l := &c.agent.link
	l.dials = slices.DeleteFunc(l.dials, func(other *linkConn) bool { return other == c })
}

func (c *linkConn) Accepted() {
	if a := c.agent; c.racing() {
		a.link.Accepted(a.Env.Now())
	}
}

func (c *linkConn) Established() {
	a, l := c.agent, &c.agent.link
	if !c.racing() {
		return
	}
	c.leaveRace()
	a.Log.Info("connected", "relay", c.relay.Name)
	if l.current != nil {
		l.closeReplaced()
		l.replaced, l.closeAt = l.current, a.Env.Now()+overlap
	}
	l.current = c
	l.Connected(a.Env.Now(), c.relay)
	a.reports.sentAt = 0
	a.reconnected()
}

func (c *linkConn) Received(m *api.RelayToHost) {
	a := c.agent
	if c != a.link.current {
		return
	}
	if err := a.receive(m); err != nil {
		c.Failed(err)
	} else if c == a.link.current { // Answering a challenge may have found the connection broken.
		a.link.Received(a.Env.Now(), m)
	}
}

func (c *linkConn) Failed(err error) {
	a, l := c.agent, &c.agent.link
	switch {
	case c == l.current:
		l.Lost(a.Env.Now(), errors.Is(err, ErrHungUp))
		l.stale = true
		a.disconnect(err)
	case c.racing():
		c.leaveRace()
		c.Close()
		l.lastDialError = err
		l.DialFailed(a.Env.Now())
	}
}

func (a *Agent) disconnect(cause error) {
	c := a.link.current
	a.Log.Warn("lost the relay", "relay", c.relay.Name, "error", cause)
	c.Close()
	a.link.current = nil
}

// reconnected has every service repeat what it is waiting for, so that a new connection carries it.
func (a *Agent) reconnected() {
	for _, s := range a.services {
		s.touch().Reconnected()
	}
}

// send drops the message if there is no connection.
func (a *Agent) send(m *api.HostToRelay) {
	c := a.link.current
	if c == nil {
		return
	}
	if err := c.Send(m, writeTimeout+a.link.MaxJitter()); err != nil {
		c.Failed(err)
	}
}
