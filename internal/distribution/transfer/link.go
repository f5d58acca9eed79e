package transfer

import (
	"errors"
	"io"
	"net"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	pingEvery    = 4 * time.Second
	silenceLimit = 3 * pingEvery
	// maxUnsentBytes bounds the messages that wait for a peer which does not read them.
	maxUnsentBytes = 1 << 20
	// readBytes is the size of the buffer for incoming messages, which bounds how many are handled in one step.
	readBytes = 4 << 10
)

// A link is two connections to one peer: one for messages and one for pieces, so that a request never waits behind data.
//
// Each connection has a goroutine that reads it. A goroutine that writes runs only while there is something to send.
type link struct {
	control, data *wire.Conn
	outgoing      bool
	madeAt        swarm.Time
	closed        chan struct{}

	// The node's lock guards the rest.
	peer                    *swarm.Peer
	messages                []byte
	uploads                 []upload
	lastReadAt, lastWriteAt swarm.Time
	// sendingMessages and sendingPieces are true while the writer of that connection is running.
	sendingMessages, sendingPieces bool
	pingedAt                       swarm.Time
}

func newLink(now swarm.Time, control, data *wire.Conn, outgoing bool) *link {
	return &link{
		control: control, data: data, outgoing: outgoing, madeAt: now, lastReadAt: now,
		closed: make(chan struct{}),
	}
}

// close is called once, under the node's lock.
func (l *link) close() {
	close(l.closed)
	closeAll(l.control, l.data)
}

func (l *link) isClosed() bool { return wait.Ready(l.closed) }

func (n *Node) queueMessages(now swarm.Time, l *link, messages ...swarm.Message) {
	if len(l.messages) > maxUnsentBytes {
		l.control.Close() // Its loops fail, and unlink it.
		return
	}
	for _, msg := range messages {
		l.messages = msg.Append(l.messages)
	}
	l.lastWriteAt = now
	if !l.sendingMessages {
		l.sendingMessages = true
		n.tasks.Go(func() { n.sendMessages(l) })
	}
}

func (n *Node) ping(now swarm.Time, l *link) {
	l.pingedAt = now
	n.queueMessages(now, l, swarm.Message{Kind: swarm.Ping, Span: swarm.Span{Bits: uint64(now)}})
}

// sendMessages writes the link's queued messages until none are left. After a failed write it closes the connection, and the
// reader then removes the link.
func (n *Node) sendMessages(l *link) {
	for batch := []byte(nil); ; {
		n.mu.Lock()
		if len(l.messages) == 0 {
			l.messages, l.sendingMessages = batch[:0], false
			n.mu.Unlock()
			return
		}
		batch, l.messages = l.messages, batch[:0]
		n.mu.Unlock()
		if _, err := l.control.Write(batch); err != nil {
			l.control.Close()
			return
		}
	}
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
		n.queueMessages(now, l, swarm.Message{Kind: swarm.Pong, Span: msg.Span})
	case swarm.Pong:
		if msg.Bits == uint64(l.pingedAt) {
			l.peer.Measured(now - l.pingedAt)
		}
	case swarm.Watch:
		if n.builds[msg.Subject.Build] == nil {
			wait.Nudge(n.nudge)
		}
	}
	return n.core.Receive(now, l.peer, msg)
}
