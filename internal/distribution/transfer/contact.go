package transfer

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// The wait between attempts to reach a neighbour doubles from firstRedial to lastRedial.
	firstRedial = 200 * time.Millisecond
	lastRedial  = 3 * time.Second
	// dialTimeout is short so that a healed network is noticed soon, and not at TCP's next try.
	dialTimeout = 5 * time.Second
	// lingerFor is how long we keep a link that we dialled after the peer stops being a neighbour, in case the layout
	// changes back.
	lingerFor = 20 * time.Second

	// How many peers may be connected at once.
	maxHostContacts  = 512
	maxStoreContacts = 4096
)

// The purposes of a connection.
const (
	forControl = 0
	forData    = 1
	forLane    = 2 // a further data connection of an existing link, on which only the caller sends answers
)

// A hello opens every connection.
type hello struct {
	purpose byte
	link    uint64 // a random number that all connections of a link share
}

const helloBytes = 9

func (h hello) encode() []byte { return binary.BigEndian.AppendUint64([]byte{h.purpose}, h.link) }

// A contact is the connection state of one node that we are connected to, or should be. Node.mu guards it.
type contact struct {
	link *link

	neededAt swarm.Time // when it was last a neighbour
	dialling bool
	dialAt   swarm.Time
	backoff  time.Duration

	// unpaired is an incoming connection that waits for the other connection of its link.
	unpaired      *wire.Conn
	unpairedHello hello
	unpairedAt    swarm.Time
}

// syncContacts dials the neighbours that are not connected, pings idle links, and closes those that are silent or no
// longer needed.
func (n *Node) syncContacts(ctx context.Context, now swarm.Time) {
	for _, to := range n.core.Neighbours() {
		c := n.contacts[to.Name]
		if c == nil {
			c = &contact{}
			n.contacts[to.Name] = c
		}
		c.neededAt = now
		if c.link == nil && !c.dialling && now >= c.dialAt {
			c.dialling = true
			n.tasks.Go(func() { n.dial(ctx, to, c) })
		}
	}
	for name, c := range n.contacts {
		if c.unpaired != nil && now-c.unpairedAt > wire.HandshakeTimeout {
			c.dropUnpaired()
		}
		switch l := c.link; {
		case l == nil:
			if c.unpaired == nil && !c.dialling && c.neededAt != now {
				delete(n.contacts, name)
			}
		case now-l.lastReadAt > silenceLimit, l.outgoing && now-c.neededAt > lingerFor && l.peer.Idle():
			n.hangUp(now, c)
		case now-l.lastWriteAt > pingEvery:
			n.ping(now, l)
		}
	}
}

func (n *Node) dial(ctx context.Context, to *api.Node, c *contact) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	var conns [2]*wire.Conn
	var errs [2]error
	var both sync.WaitGroup
	id := rand.Uint64()
	for purpose := range conns {
		both.Go(func() {
			if conns[purpose], errs[purpose] = wire.Dial(ctx, n.Identity, to, wire.Swarm); errs[purpose] == nil {
				errs[purpose] = conns[purpose].WriteAll(hello{byte(purpose), id}.encode())
			}
		})
	}
	both.Wait()

	n.update(func(now swarm.Time) {
		c.backoff = backoff.Next(c.backoff, firstRedial, lastRedial)
		c.dialling, c.dialAt = false, now+c.backoff/2+rand.N(c.backoff/2)
		if err := errors.Join(errs[:]...); err != nil {
			n.Log.Debug("cannot reach a neighbour", "neighbour", to.Name, "error", err)
			closeAll(conns[:]...)
			return
		}
		n.startLink(now, c, id, conns, true)
	})
}

func (n *Node) accept(ctx context.Context) {
	for {
		conn, err := n.Listener.Accept()
		if err != nil {
			return
		}
		n.tasks.Go(func() { n.readHello(ctx, conn.(*wire.Conn)) })
	}
}

// readHello reads the hello of an incoming connection, and starts a link once both of its connections have arrived.
func (n *Node) readHello(ctx context.Context, conn *wire.Conn) {
	var raw [helloBytes]byte
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	conn.SetReadDeadline(time.Now().Add(wire.HandshakeTimeout))
	_, err := io.ReadFull(conn, raw[:])
	conn.SetReadDeadline(time.Time{})
	h := hello{raw[0], binary.BigEndian.Uint64(raw[1:])}
	if !stop() || err != nil || h.purpose > forLane {
		conn.Close()
		return
	}

	n.update(func(now swarm.Time) {
		c := n.contacts[conn.Peer().Name]
		if h.purpose == forLane {
			n.acceptLane(c, h, conn)
			return
		}
		if n.stopped || c == nil && len(n.contacts) >= n.maxContacts() {
			conn.Close()
			return
		}
		if c == nil {
			c = &contact{}
			n.contacts[conn.Peer().Name] = c
		}
		other := hello{h.purpose ^ forControl ^ forData, h.link}
		if c.unpaired == nil || c.unpairedHello != other {
			c.dropUnpaired()
			c.unpaired, c.unpairedHello, c.unpairedAt = conn, h, now
			return
		}
		var conns [2]*wire.Conn
		conns[h.purpose], conns[other.purpose], c.unpaired = conn, c.unpaired, nil
		n.startLink(now, c, h.link, conns, false)
	})
}

// acceptLane adds a connection to the link that its hello names. c may be nil.
func (n *Node) acceptLane(c *contact, h hello, conn *wire.Conn) {
	if c == nil || c.link == nil || c.link.id != h.link || c.link.incomingLanes == swarm.MaxLanes {
		conn.Close()
		return
	}
	l, lane := c.link, wire.Bulk(conn)
	l.incomingLanes++
	context.AfterFunc(l.life, func() { lane.Close() })
	n.startReader(c, func() error {
		if _, err := lane.Write([]byte{forLane}); err != nil {
			return err
		}
		return n.readAnswers(l, lane)
	})
}

func (n *Node) maxContacts() int {
	if n.isStore() {
		return maxStoreContacts
	}
	return maxHostContacts
}

// startLink makes a link of two connections. If both ends dialled at once, both keep the link dialled by the node with
// the lower name. In any other case a new link means that the old one is dead.
func (n *Node) startLink(now swarm.Time, c *contact, id uint64, conns [2]*wire.Conn, outgoing bool) {
	peer := conns[forControl].Peer()
	if old := c.link; old != nil {
		if old.outgoing != outgoing && old.outgoing == (n.Identity.Node().Name < peer.Name) {
			n.ping(now, old) // If the peer has restarted, this finds out.
			closeAll(conns[:]...)
			return
		}
		n.unlink(now, c)
	}
	if n.stopped {
		closeAll(conns[:]...)
		return
	}

	l := newLink(now, id, conns[forControl], conns[forData], outgoing)
	c.link, l.peer = l, n.core.Connected(now, peer)
	l.peer.Link = l
	n.ping(now, l)
	n.startReader(c, func() error { return n.readMessages(l) })
	n.startReader(c, func() error { return n.readAnswers(l, l.data) })
}

// startReader runs the reader of one of the connections of the contact's link, and removes the link when it fails.
func (n *Node) startReader(c *contact, read func() error) {
	l := c.link
	n.tasks.Go(func() {
		err := read()
		n.update(func(now swarm.Time) {
			if c.link != l {
				return
			}
			n.Log.Debug("lost a neighbour", "neighbour", l.peer.Node.Name, "error", err)
			n.unlink(now, c)
			if now-l.madeAt > lastRedial {
				c.backoff = 0
			}
		})
	})
}

func (n *Node) unlink(now swarm.Time, c *contact) {
	c.link.close()
	n.core.Disconnected(now, c.link.peer)
	c.link = nil
}

func (n *Node) hangUp(now swarm.Time, c *contact) {
	c.dropUnpaired()
	if c.link != nil {
		n.unlink(now, c)
	}
}

func (c *contact) dropUnpaired() {
	closeAll(c.unpaired)
	c.unpaired = nil
}

func closeAll(conns ...*wire.Conn) {
	for _, conn := range conns {
		if conn != nil {
			conn.Close()
		}
	}
}
