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

	// A connection opens with a hello: one byte for its purpose, and a random number that both connections of a link
	// share.
	helloBytes = 9
	forControl = 0
	forData    = 1
)

// A contact is the connection state of one node that we are connected to, or should be. Node.mu guards it.
type contact struct {
	link *link

	neededAt swarm.Time // when it was last a neighbour
	dialling bool
	dialAt   swarm.Time
	backoff  time.Duration

	// unpaired is an incoming connection that waits for the other connection of its link.
	unpaired      *wire.Conn
	unpairedHello [helloBytes]byte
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
	pair := rand.Uint64()
	for purpose := range conns {
		both.Go(func() {
			if conns[purpose], errs[purpose] = wire.Dial(ctx, n.Identity, to, wire.Swarm); errs[purpose] == nil {
				errs[purpose] = conns[purpose].WriteAll(binary.BigEndian.AppendUint64([]byte{byte(purpose)}, pair))
			}
		})
	}
	both.Wait()

	n.update(func(now swarm.Time) {
		c.backoff = min(max(2*c.backoff, firstRedial), lastRedial)
		c.dialling, c.dialAt = false, now+c.backoff/2+rand.N(c.backoff/2)
		if err := errors.Join(errs[:]...); err != nil {
			n.Log.Debug("cannot reach a neighbour", "neighbour", to.Name, "error", err)
			closeAll(conns[:]...)
			return
		}
		n.startLink(now, c, conns, true)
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
	var hello [helloBytes]byte
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	conn.SetReadDeadline(time.Now().Add(wire.HandshakeTimeout))
	_, err := io.ReadFull(conn, hello[:])
	conn.SetReadDeadline(time.Time{})
	if !stop() || err != nil || hello[0] > forData {
		conn.Close()
		return
	}

	n.update(func(now swarm.Time) {
		c := n.contacts[conn.Peer().Name]
		if n.stopped || c == nil && len(n.contacts) >= n.maxContacts() {
			conn.Close()
			return
		}
		if c == nil {
			c = &contact{}
			n.contacts[conn.Peer().Name] = c
		}
		other := hello
		other[0] ^= forControl ^ forData
		if c.unpaired == nil || c.unpairedHello != other {
			c.dropUnpaired()
			c.unpaired, c.unpairedHello, c.unpairedAt = conn, hello, now
			return
		}
		var conns [2]*wire.Conn
		conns[hello[0]], conns[other[0]], c.unpaired = conn, c.unpaired, nil
		n.startLink(now, c, conns, false)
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
func (n *Node) startLink(now swarm.Time, c *contact, conns [2]*wire.Conn, outgoing bool) {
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

	l := newLink(now, conns[forControl], conns[forData], outgoing)
	c.link, l.peer = l, n.core.Connected(now, peer)
	l.peer.Link = l
	n.ping(now, l)
	for _, loop := range []func(*link) error{n.readMessages, n.readPieces} {
		n.tasks.Go(func() {
			err := loop(l)
			n.update(func(now swarm.Time) {
				if c.link != l {
					return
				}
				n.Log.Debug("lost a neighbour", "neighbour", peer.Name, "error", err)
				n.unlink(now, c)
				if now-l.madeAt > lastRedial {
					c.backoff = 0
				}
			})
		})
	}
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
