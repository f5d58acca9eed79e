package transfer

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	pingEvery    = 4 * time.Second
	silenceLimit = 3 * pingEvery
	// readBytes is the size of the buffer for incoming messages, which bounds how many are handled in one step.
	readBytes = 4 << 10
)

// A link is the connections to one peer. One is for messages and the others are for pieces, so that a request never
// waits behind data. If any of them fails, the link is removed.
//
// Each connection on which the peer sends has a goroutine that reads it.
type link struct {
	id            uint64 // the random number in the hellos of its connections
	control, data *wire.BulkConn
	outgoing      bool
	madeAt        swarm.Time
	life          context.Context // ends when the link is closed
	end           context.CancelFunc

	readingManifest sync.Mutex

	// The node's lock guards the rest.
	peer                    *swarm.Peer
	outbox                  outbox
	withheld                map[uint32]withheldWatch // by slot
	incomingLanes           int                      // how many lanes the peer has added
	encoded                 []byte                   // scratch space for messages
	lastReadAt, lastWriteAt swarm.Time
	pingedAt                swarm.Time
}

func newLink(now swarm.Time, id uint64, control, data *wire.Conn, outgoing bool) *link {
	l := &link{id: id, control: wire.Bulk(control), data: wire.Bulk(data), outgoing: outgoing, madeAt: now, lastReadAt: now}
	l.withheld = map[uint32]withheldWatch{}
	l.life, l.end = context.WithCancel(context.Background())
	l.outbox.idle = []*lane{{conn: l.data}}
	return l
}

// close is called once, under the node's lock.
func (l *link) close() {
	l.end()
	l.control.Close()
	l.data.Close()
}

func (l *link) isClosed() bool { return l.life.Err() != nil }

func (n *Node) sendMessages(now swarm.Time, l *link, messages ...swarm.Message) {
	l.encoded, l.lastWriteAt = l.encoded[:0], now
	for _, msg := range messages {
		l.encoded = msg.Append(l.encoded)
	}
	if l.control.Post(l.encoded) != nil {
		l.control.Close() // Its reader fails, and unlinks it.
	}
}

func (n *Node) ping(now swarm.Time, l *link) {
	l.pingedAt = now
	n.sendMessages(now, l, swarm.Message{Kind: swarm.Ping, Span: swarm.Span{Bits: uint64(now)}})
}

func (n *Node) readMessages(l *link) error {
	buf, held := make([]byte, readBytes), 0
	for {
		got, err := l.control.Read(buf[held:])
		if err != nil {
			return err
		}
		rest := buf[:held+got]
		n.update(func(now swarm.Time) {
			l.lastReadAt = now
			if l.isClosed() {
				err = net.ErrClosed
			}
			for err == nil {
				var msg swarm.Message
				if msg, rest, err = swarm.ParseMessage(rest); err == nil {
					err = n.takeMessage(now, l, msg)
				}
			}
		})
		if !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		held = copy(buf, rest)
	}
}

func (n *Node) takeMessage(now swarm.Time, l *link, msg swarm.Message) error {
	switch msg.Kind {
	case swarm.Ping:
		n.sendMessages(now, l, swarm.Message{Kind: swarm.Pong, Span: msg.Span})
	case swarm.Pong:
		if msg.Bits == uint64(l.pingedAt) {
			l.peer.Measured(now - l.pingedAt)
		}
	case swarm.Watch:
		return n.takeWatch(now, l, msg)
	case swarm.Unwatch:
		delete(l.withheld, msg.Slot)
	}
	return n.core.Receive(now, l.peer, msg)
}
