package world

import (
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/hostdriver"
	"github.com/fleetwave/fleetwave/internal/relay/aggregate"
	"github.com/fleetwave/fleetwave/internal/relay/relaydriver"
)

// A Relay runs a relaydriver.Relay on a simulated process.
type Relay struct {
	*follower
	// Interceptor, if it is set, sees all that the relay sends.
	Interceptor Interceptor

	driver *relaydriver.Relay
	// conns are the hosts' connections, by host number, and woken those that have something to send.
	conns map[uint32]*relayEnd
	woken []*relayEnd
}

// An Interceptor can change, drop, delay or repeat a relay's messages, as somebody who has stolen it could.
type Interceptor interface {
	ToHost(h *Host, m *api.RelayToHost, send func(*api.RelayToHost))
	ToLeader(m *api.ToLeader) *api.ToLeader
}

// AddRelay makes a process a relay.
func (w *World) AddRelay(p *Process) *Relay {
	r := &Relay{}
	r.follower = w.addFollower(p, r.attachLeader)
	p.onStart, p.onStop = r.start, r.stop
	r.start()
	w.Relays = append(w.Relays, r)
	return r
}

func (r *Relay) start() {
	r.driver, r.conns, r.woken = relaydriver.New(aggregate.New(r.World.open)), map[uint32]*relayEnd{}, nil
	var planner aggregate.Planner
	r.While(aggregate.ExpireEvery, func() bool {
		r.driver.Expire(r.boot())
		if r.World.PlansSwarm {
			r.driver.Place(planner.Plan(r.driver.Survey()))
		}
		r.flush()
		return true
	})
}

func (r *Relay) stop() {
	r.follower.stop()
	if !r.poweredOff {
		for _, number := range slices.Sorted(maps.Keys(r.conns)) {
			r.conns[number].Close()
		}
	}
}

// finish follows an event. It reports the event's error, and sends hosts what the event has given them.
func (r *Relay) finish(err error) {
	if err != nil {
		r.World.Observer.Rejected(r.Process, err)
	}
	r.flush()
}

func (r *Relay) flush() {
	for _, end := range r.woken {
		for m := end.link.Next(r.boot()); m != nil; m = end.link.Next(r.boot()) {
			if r.Interceptor != nil {
				r.Interceptor.ToHost(end.agent.Host, m, end.send)
			} else {
				end.send(m)
			}
		}
	}
	r.woken = r.woken[:0]
}

// A leaderEnd is the relaydriver.LeaderConn of an uplink.
type leaderEnd struct {
	relay  *Relay
	uplink *uplink
	link   *relaydriver.LeaderLink
	// alarms counts the requests to be woken, of which only the latest stands.
	alarms int
}

func (r *Relay) attachLeader(u *uplink) (directoryVersion uint64) {
	end := &leaderEnd{relay: r, uplink: u}
	end.link = r.driver.AttachLeader(end)
	u.received = func(m *api.FromLeader) { r.finish(end.link.Receive(r.boot(), m)) }
	u.ended = end.link.Detach
	return r.driver.DirectoryVersion()
}

func (e *leaderEnd) WakeAt(at time.Duration) {
	e.alarms++
	r, alarm := e.relay, e.alarms
	r.After(r.until(at), func() {
		if alarm != e.alarms || e.uplink.down.closed {
			return
		}
		if m := e.link.Next(r.boot()); m != nil && r.Interceptor != nil {
			e.uplink.sendToLeader(r.Interceptor.ToLeader(m))
		} else if m != nil {
			e.uplink.sendToLeader(m)
		}
		r.flush()
	})
}

// A relayEnd is the relaydriver.HostConn of a host's connection.
type relayEnd struct {
	*hostConn
	link *relaydriver.HostLink
}

// accept completes a host's handshake.
func (r *Relay) accept(c *hostConn) {
	end := &relayEnd{hostConn: c}
	c.far = end
	c.down.send(c.establish)
	var err error
	end.link, err = r.driver.AttachHost(c.agent.Node, end)
	r.conns[c.agent.Number] = end
	r.finish(err)
	r.While(relaydriver.HostTimeout/4, func() bool {
		if c.up.silentFor() > relaydriver.HostTimeout {
			end.link.Close()
		}
		return !c.up.closed
	})
}

func (e *relayEnd) receive(m *api.HostToRelay) { e.relay.finish(e.link.Receive(e.relay.boot(), m)) }
func (e *relayEnd) send(m *api.RelayToHost)    { e.down.send(func() { e.deliver(m) }) }
func (e *relayEnd) Wake()                      { e.relay.woken = append(e.relay.woken, e) }

func (e *relayEnd) Close() {
	delete(e.relay.conns, e.agent.Number)
	e.up.closed = true
	e.down.send(func() { e.fail(hostdriver.ErrHungUp) })
}
