// Package relaydriver carries out what an aggregate.Relay decides: it feeds it the messages of hosts and leaders, and
// tells each connection when it has something to send.
//
// It has no sockets, goroutines or clocks of its own, so the relay and the simulator run the same code. Nothing here is
// safe for concurrent use. Times are on any one monotonic clock.
package relaydriver

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/relay/aggregate"
)

// HostTimeout is how long a host may be silent, or take nothing, before its connection is closed. Its report has expired
// long before that, however large the fan-in.
const HostTimeout = 4 * fleet.ReportLife

// A HostConn is the connection behind a HostLink. Neither method may block.
type HostConn interface {
	// Wake asks for messages from HostLink.Next to be sent until that returns nil. It is not called again before then.
	Wake()
	Close()
}

// A LeaderConn is the connection behind a LeaderLink.
type LeaderConn interface {
	// WakeAt asks for the message from LeaderLink.Next to be sent at a time. It replaces any earlier request.
	WakeAt(at time.Duration)
}

// A Relay is one relay's state and its connections.
type Relay struct {
	// Permits counts the permits that have been passed to hosts.
	Permits uint64

	core  *aggregate.Relay
	hosts map[*aggregate.Host]*HostLink
	// leaders can have several links, because a deposed leader may not know it yet.
	leaders []*LeaderLink
}

// New returns a driver for a core that has no connections yet. The caller must call Expire every aggregate.ExpireEvery.
func New(core *aggregate.Relay) *Relay {
	return &Relay{core: core, hosts: map[*aggregate.Host]*HostLink{}}
}

// Expire forgets the reports that have grown too old.
func (r *Relay) Expire(now time.Duration) {
	r.core.Expire(now)
	r.wakeConnections()
}

// Survey returns the input of an aggregate.Planner. Planning is slow, so the caller does it without holding its lock.
func (r *Relay) Survey() *aggregate.Survey { return r.core.Survey() }

// Place gives the hosts the neighbourhoods that a planner has chosen.
func (r *Relay) Place(placements []aggregate.Placement) {
	r.core.Place(placements)
	r.wakeConnections()
}

// DirectoryVersion says how much of the fleet's list of hosts the relay has.
func (r *Relay) DirectoryVersion() uint64 { return r.core.DirectoryVersion() }

// MaxFromHostBytes is the limit on a host's next message.
func (r *Relay) MaxFromHostBytes() int { return r.core.MaxFromHostBytes() }

// Goal returns the newest goal of a service, or nil.
func (r *Relay) Goal(service string) *api.Signed { return r.core.Goal(service) }

// Connections counts the hosts and the leaders that are connected.
func (r *Relay) Connections() (hosts, leaders int) { return len(r.hosts), len(r.leaders) }

// wakeConnections must follow every event, since any of them can give any connection something to send.
func (r *Relay) wakeConnections() {
	for _, host := range r.core.Woken() {
		if l := r.hosts[host]; l != nil {
			l.conn.Wake()
		}
	}
	for _, l := range r.leaders {
		if due := r.core.Due(l.leader); due < l.wakeAt {
			l.wakeAt = due
			l.conn.WakeAt(due)
		}
	}
}

// A HostLink is the relay's side of its connection to one host.
type HostLink struct {
	relay *Relay
	host  *aggregate.Host
	conn  HostConn
}

// AttachHost adds a host's connection, and closes any earlier one from the same host. It may wake the connection before
// it returns. An error says why the host is not admitted.
func (r *Relay) AttachHost(node *api.Node, conn HostConn) (*HostLink, error) {
	if err := r.core.Admit(node); err != nil {
		return nil, err
	}
	host, replaced := r.core.Join(node)
	if old := r.hosts[replaced]; old != nil {
		delete(r.hosts, replaced)
		old.conn.Close()
	}
	l := &HostLink{relay: r, host: host, conn: conn}
	r.hosts[host] = l
	r.wakeConnections()
	return l, nil
}

// Receive takes one message from the host. After an error the caller must close the link.
func (l *HostLink) Receive(now time.Duration, m *api.HostToRelay) error {
	err := l.relay.core.FromHost(now, l.host, m)
	l.relay.wakeConnections()
	return err
}

// Next returns the next message for the host, or nil if it has been sent everything.
func (l *HostLink) Next(now time.Duration) *api.RelayToHost {
	m := l.relay.core.ToHost(now, l.host)
	if m.GetPermit() != nil {
		l.relay.Permits++
	}
	return m
}

// Close closes the connection and forgets the host. Closing a link again does nothing.
func (l *HostLink) Close() {
	r := l.relay
	if r.hosts[l.host] == nil {
		return
	}
	delete(r.hosts, l.host)
	l.conn.Close()
	r.core.Leave(l.host)
	r.wakeConnections()
}

// A LeaderLink is the relay's side of its connection to one term.
type LeaderLink struct {
	relay  *Relay
	leader *aggregate.Leader
	conn   LeaderConn
	// wakeAt is the time that the connection was last asked to send at, or aggregate.Never once it has done so.
	wakeAt time.Duration
}

// AttachLeader adds the connection to a controller that leads.
func (r *Relay) AttachLeader(conn LeaderConn) *LeaderLink {
	l := &LeaderLink{relay: r, leader: r.core.AddLeader(), conn: conn, wakeAt: aggregate.Never}
	r.leaders = append(r.leaders, l)
	r.wakeConnections()
	return l
}

// Receive takes one message from the leader. An error says that part of it was ignored.
func (l *LeaderLink) Receive(now time.Duration, m *api.FromLeader) error {
	err := l.relay.core.FromLeader(now, l.leader, m)
	l.relay.wakeConnections()
	return err
}

// Next returns the message that is due for the leader, or nil.
func (l *LeaderLink) Next(now time.Duration) *api.ToLeader {
	m := l.relay.core.ToLeader(now, l.leader)
	l.wakeAt = aggregate.Never
	l.relay.wakeConnections()
	return m
}

// Heartbeat returns the message to send when a heartbeat is due.
func (l *LeaderLink) Heartbeat() *api.ToLeader { return l.relay.core.Heartbeat(l.leader) }

// Deposed reports whether the relay has heard from a later term.
func (l *LeaderLink) Deposed() bool { return l.relay.core.Deposed(l.leader) }

// Detach forgets a leader whose connection has ended.
func (l *LeaderLink) Detach() {
	r := l.relay
	r.leaders = slices.DeleteFunc(r.leaders, func(other *LeaderLink) bool { return other == l })
	r.core.RemoveLeader(l.leader)
	r.wakeConnections()
}
