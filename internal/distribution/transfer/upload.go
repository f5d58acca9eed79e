package transfer

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// A data connection carries nothing but answers. Each is its length and its bytes, and a length of zero is a refusal.
// An answer belongs to the request after the one that the connection last answered, unless skipTo and the number of
// another request come before it.
const (
	lengthBytes = 4
	skipTo      = 1<<32 - 1
)

const (
	// Small answers are written together, until they make batchBytes or have taken batchTime to prepare.
	batchBytes = 32 << 10
	batchTime  = 3 * time.Millisecond
	// stallLimit is how long a peer may take to accept one write.
	stallLimit = time.Minute
	// laneRedial is the wait after a lane could not be opened, as happens when only the peer can dial.
	laneRedial = 30 * time.Second
)

// buffers are borrowed for one answer at a time, so that memory use depends on traffic and not on the number of peers.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// An upload is an answer that we owe a peer. It is a refusal if it has no manifest.
type upload struct {
	swarm.Upload
	manifest     *artifact.Manifest
	signature    *api.Signed
	copy         *cache.Copy
	baseManifest *artifact.Manifest // that of the peer's base, or nil
}

// A lane is the sending side of a data connection. One goroutine at a time uses it.
type lane struct {
	conn *wire.BulkConn
	next uint32 // the request that the peer will take the next answer to be for
}

// An outbox is the answers that we owe on one link, and the lanes that send them. Node.mu guards it.
//
// A link starts with one lane in each direction, on its data connection. When answers wait for it, the sender dials
// more: see swarm.Peer.Lanes. They stay open as long as the link does.
type outbox struct {
	waiting     []upload
	answerBytes int     // the size of a recent answer, from which the size of those that wait is estimated
	idle        []*lane // the most recently used is last, and is used first, since its congestion window is open
	busy        int     // lanes on which a goroutine is sending
	dialling    int     // lanes that are being opened
	dialAt      swarm.Time
}

func (n *Node) queueUpload(now swarm.Time, l *link, u swarm.Upload) {
	out := &l.outbox
	if len(out.waiting) == swarm.MaxRequests {
		l.control.Close() // Its reader fails, and unlinks it.
		return
	}
	u.Base = n.baseFor(l, u)
	owed := upload{Upload: u, baseManifest: n.manifestOf(u.Base)}
	if tracked := n.builds[u.Build]; tracked != nil {
		owed.manifest, owed.signature, owed.copy = tracked.manifest, tracked.signature, tracked.copy
	}
	out.waiting = append(out.waiting, owed)
	n.employLanes(now, l)
}

// employLanes puts as many lanes to work as the waiting answers call for.
func (n *Node) employLanes(now swarm.Time, l *link) {
	out := &l.outbox
	if len(out.waiting) == 0 || l.isClosed() {
		return
	}
	wanted := l.peer.Lanes((len(out.waiting) - 1) * out.answerBytes)
	for ; out.busy < wanted && len(out.idle) > 0; out.busy++ {
		lane := out.idle[len(out.idle)-1]
		out.idle = out.idle[:len(out.idle)-1]
		n.tasks.Go(func() { n.sendAnswers(l, lane) })
	}
	for ; out.busy+out.dialling < wanted && now >= out.dialAt; out.dialling++ {
		n.tasks.Go(func() { n.addLane(l) })
	}
}

// addLane opens another lane. If it cannot, the link carries on with the lanes that it has.
func (n *Node) addLane(l *link) {
	conn, err := n.dialLane(l)
	n.update(func(now swarm.Time) {
		out := &l.outbox
		out.dialling--
		if err != nil {
			n.Log.Debug("cannot open another connection to a neighbour", "neighbour", l.peer.Node.Name, "error", err)
			out.dialAt = now + laneRedial
			return
		}
		out.idle = append(out.idle, &lane{conn: conn})
		n.employLanes(now, l)
	})
}

func (n *Node) dialLane(l *link) (*wire.BulkConn, error) {
	ctx, cancel := context.WithTimeout(l.life, dialTimeout)
	defer cancel()
	conn, err := wire.Dial(ctx, n.Identity, l.peer.Node, wire.Swarm)
	if err != nil {
		return nil, err
	}
	unwatch := context.AfterFunc(l.life, func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(dialTimeout))
	if _, err = conn.Write(hello{forLane, l.id}.encode()); err == nil {
		_, err = io.ReadFull(conn, make([]byte, 1)) // The peer sends one byte if it takes the lane.
	}
	if err != nil {
		unwatch()
		conn.Close()
		return nil, err
	}
	return wire.Bulk(conn), nil
}

// sendAnswers writes the link's waiting answers until none are left. After a failed write it closes the control
// connection, whose reader then removes the link.
func (n *Node) sendAnswers(l *link, lane *lane) {
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	*buf = (*buf)[:0]
	for began, lastBytes := time.Now(), 0; ; {
		n.mu.Lock()
		u, found := n.takeUpload(l, lastBytes)
		if !found && len(*buf) == 0 {
			l.outbox.busy--
			l.outbox.idle = append(l.outbox.idle, lane)
			n.mu.Unlock()
			return
		}
		n.mu.Unlock()

		if found {
			before := len(*buf)
			*buf = lane.appendAnswer(*buf, u)
			lastBytes = len(*buf) - before
			if len(*buf) < batchBytes && time.Since(began) < batchTime {
				continue
			}
		}
		if n.write(l, lane, *buf) != nil {
			l.control.Close()
			return
		}
		*buf, began = (*buf)[:0], time.Now()
	}
}

// takeUpload returns the oldest waiting answer. lastBytes is the size of the caller's previous one, or zero.
func (n *Node) takeUpload(l *link, lastBytes int) (u upload, found bool) {
	out := &l.outbox
	if lastBytes > 0 {
		out.answerBytes = lastBytes
	}
	if len(out.waiting) == 0 {
		return u, false
	}
	u = out.waiting[0]
	out.waiting = slices.Delete(out.waiting, 0, 1)
	n.employLanes(n.now(), l)
	return u, true
}

// write sends bytes on a lane, no faster than the operator's cap allows.
func (n *Node) write(l *link, lane *lane, bytes []byte) error {
	for len(bytes) > 0 {
		allowed, ok := n.uploads.wait(len(bytes), l.life.Done())
		if !ok {
			return net.ErrClosed
		}
		lane.conn.Conn().SetWriteDeadline(time.Now().Add(stallLimit))
		if _, err := lane.conn.Write(bytes[:allowed]); err != nil {
			return err
		}
		bytes = bytes[allowed:]
	}
	return nil
}

// appendAnswer appends an answer as it goes on this lane.
func (l *lane) appendAnswer(b []byte, u upload) []byte {
	if u.Number != l.next {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, skipTo), u.Number)
	}
	l.next = u.Number + 1
	start := len(b) + lengthBytes
	b = u.appendBytes(append(b, make([]byte, lengthBytes)...))
	binary.BigEndian.PutUint32(b[start-lengthBytes:], uint32(len(b)-start))
	return b
}

// appendBytes appends the manifest or the piece, or nothing if the request must be refused.
func (u upload) appendBytes(b []byte) []byte {
	switch {
	case u.Piece == swarm.Manifest && u.manifest != nil:
		b, _ = proto.MarshalOptions{}.MarshalAppend(b, u.signedManifest())
	case u.Piece != swarm.Manifest && u.copy != nil:
		b = slices.Grow(b, u.manifest.ChunkBytes())
		if piece, err := u.copy.Piece(u.Piece, u.Base, b[len(b):]); err == nil {
			b = append(b, piece...) // It is there already, so this moves nothing.
		}
	}
	return b
}

// packFromBytes is the size from which a manifest is worth packing.
const packFromBytes = 16 << 10

func (u upload) signedManifest() *api.SignedManifest {
	if len(u.manifest.Bytes()) < packFromBytes {
		return &api.SignedManifest{Manifest: u.manifest.Bytes(), Signature: u.signature}
	}
	return &api.SignedManifest{PackedManifest: u.manifest.Pack(u.baseManifest), Signature: u.signature}
}
