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
	// maxUnsentBytes bounds the notes that wait for a peer which does not read them.
	maxUnsentBytes = 1 << 20
	// readBytes is the size of the buffer for incoming notes, which bounds how many are handled in one step.
	readBytes = 4 << 10
)

// A link is two connections to one peer: one for notes and one for pieces, so that a request never waits behind data.
//
// Each connection has a goroutine that reads it. A goroutine that writes runs only while there is something to send.
type link struct {
	control, data *wire.Conn
	outgoing      bool
	madeAt        swarm.Time
	closed        chan struct{}

	// The node's lock guards the rest.
	peer                    *swarm.Peer
	notes                   []byte
	uploads                 []upload
	lastReadAt, lastWriteAt swarm.Time
	// sendingNotes and sendingPieces are true while the writer of that connection is running.
	sendingNotes, sendingPieces bool
	pingedAt                    swarm.Time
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

func (l *link) isClosed() bool {
	select {
	case <-l.closed:
		return true
	default:
		return false
	}
}

func (n *Node) queueNotes(now swarm.Time, l *link, notes ...swarm.Note) {
	if len(l.notes) > maxUnsentBytes {
		l.control.Close() // Its loops fail, and unlink it.
		return
	}
	for _, note := range notes {
		l.notes = note.Append(l.notes)
	}
	l.lastWriteAt = now
	if !l.sendingNotes {
		l.sendingNotes = true
		n.tasks.Go(func() { n.sendNotes(l) })
	}
}

func (n *Node) ping(now swarm.Time, l *link) {
	l.pingedAt = now
	n.queueNotes(now, l, swarm.Note{Kind: swarm.Ping, Span: swarm.Span{Bits: uint64(now)}})
}

// sendNotes writes the link's queued notes until none are left. After a failed write it closes the connection, and the
// reader then removes the link.
func (n *Node) sendNotes(l *link) {
	for batch := []byte(nil); ; {
		n.mu.Lock()
		if len(l.notes) == 0 {
			l.notes, l.sendingNotes = batch[:0], false
			n.mu.Unlock()
			return
		}
		batch, l.notes = l.notes, batch[:0]
		n.mu.Unlock()
		if _, err := l.control.Write(batch); err != nil {
			l.control.Close()
			return
		}
	}
}

func (n *Node) readNotes(l *link) error {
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
				var note swarm.Note
				if note, rest, err = swarm.ParseNote(rest); err == nil {
					err = n.takeNote(now, l, note)
				}
			}
		})
		if !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		held = copy(buf, rest)
	}
}

func (n *Node) takeNote(now swarm.Time, l *link, note swarm.Note) error {
	switch note.Kind {
	case swarm.Ping:
		n.queueNotes(now, l, swarm.Note{Kind: swarm.Pong, Span: note.Span})
	case swarm.Pong:
		if note.Bits == uint64(l.pingedAt) {
			l.peer.Measured(now - l.pingedAt)
		}
	case swarm.Watch:
		if n.builds[note.Subject.Build] == nil {
			wait.Nudge(n.nudge)
		}
	}
	return n.core.Receive(now, l.peer, note)
}
