package transfer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// maxHelpers bounds the goroutines that decode and store answers for readers that cannot keep up.
const maxHelpers = 8

// An answer is what a peer has sent for one request.
type answer struct {
	number uint32
	build  string
	piece  int
	bytes  *[]byte // from buffers
}

// readAnswers reads one data connection until it fails.
//
// It stores each answer itself, which wakes no other thread. But while storing takes longer than reading, as with
// deltas or a very fast link, it leaves that to helpers.
func (n *Node) readAnswers(l *link, conn *wire.BulkConn) error {
	var storeTime atomic.Int64
	store := func(a answer) {
		began := time.Now()
		n.storeAnswer(l, a)
		storeTime.Store(int64(time.Since(began)))
	}
	for next := uint32(0); ; {
		began := time.Now()
		a, err := n.readAnswer(l, conn, next)
		if err != nil {
			return err
		}
		next = a.number + 1
		if int64(time.Since(began)) < storeTime.Load() && a.piece != swarm.Manifest && n.helpers.TryAcquire(1) {
			n.tasks.Go(func() {
				defer n.helpers.Release(1)
				store(a)
			})
		} else {
			store(a)
		}
	}
}

// readAnswer reads one answer, which is to the request of that number unless the peer says otherwise.
func (n *Node) readAnswer(l *link, conn *wire.BulkConn, number uint32) (a answer, err error) {
	var header [2 * lengthBytes]byte
	if err := conn.ReadFull(header[:lengthBytes]); err != nil {
		return a, err
	}
	length := binary.BigEndian.Uint32(header[:])
	if length == skipTo {
		if err := conn.ReadFull(header[:]); err != nil {
			return a, err
		}
		number, length = binary.BigEndian.Uint32(header[:]), binary.BigEndian.Uint32(header[lengthBytes:])
	}

	n.mu.Lock()
	build, piece, expected := l.peer.Expected(number)
	n.mu.Unlock()
	limit := uint32(artifact.MaxPieceBytes)
	if piece == swarm.Manifest {
		limit = maxSignedManifestBytes
	}
	if !expected || length > limit {
		return a, fmt.Errorf("the peer sent %d bytes that were not asked for", length)
	}
	if length > artifact.MaxPieceBytes {
		// Otherwise a peer could make us reserve room for a large manifest on every lane, without sending one.
		l.readingManifest.Lock()
		defer l.readingManifest.Unlock()
	}
	buf := buffers.Get().(*[]byte)
	*buf = slices.Grow((*buf)[:0], int(length))[:length]
	return answer{number, build, piece, buf}, conn.ReadFull(*buf)
}

func (n *Node) storeAnswer(l *link, a answer) {
	defer buffers.Put(a.bytes)
	var finish func(now swarm.Time) (swarm.Outcome, error)
	switch {
	case len(*a.bytes) == 0:
		finish = func(swarm.Time) (swarm.Outcome, error) { return swarm.Refused, nil }
	case a.piece == swarm.Manifest:
		finish = n.receiveManifest(a.build, *a.bytes)
	default:
		finish = n.receivePiece(a.build, a.piece, *a.bytes)
	}
	n.update(func(now swarm.Time) {
		outcome, badBytes := finish(now)
		if badBytes != nil {
			n.Log.Warn("a neighbour sent wrong bytes; asking others",
				"neighbour", l.peer.Node.Name, "build", fleet.Short(a.build), "error", badBytes)
		}
		if !l.isClosed() {
			n.core.Answered(now, l.peer, a.number, outcome, len(*a.bytes))
		}
	})
}

// receiveManifest does the slow part of taking a manifest, and returns the part that needs the lock.
func (n *Node) receiveManifest(build string, answer []byte) func(swarm.Time) (swarm.Outcome, error) {
	manifest, signature, err := n.checkManifest(build, answer)
	return func(now swarm.Time) (swarm.Outcome, error) {
		if errors.Is(err, cache.ErrNoBase) {
			return swarm.Undecodable, nil // The base has changed since the request.
		} else if err != nil {
			return swarm.Wrong, err
		}
		if tracked := n.track(build); tracked.manifest == nil {
			n.describe(now, tracked, manifest, signature)
			wait.Nudge(n.nudge)
		}
		return swarm.Stored, nil
	}
}

// receivePiece does the slow part of taking a piece, and returns the part that needs the lock.
func (n *Node) receivePiece(build string, piece int, answer []byte) func(swarm.Time) (swarm.Outcome, error) {
	var c *cache.Copy
	n.mu.Lock()
	tracked := n.builds[build]
	if tracked != nil {
		c = tracked.copy
	}
	n.storing++
	n.mu.Unlock()
	err := cache.ErrCollected
	if c != nil {
		err = c.PutPiece(piece, answer)
	}

	return func(swarm.Time) (swarm.Outcome, error) {
		n.storing--
		switch {
		case errors.Is(err, cache.ErrBadPiece):
			return swarm.Wrong, err
		case errors.Is(err, cache.ErrNoBase):
			return swarm.Undecodable, nil
		case c == nil || tracked.copy != c:
			return swarm.Unstorable, nil
		case errors.Is(err, cache.ErrCollected):
			tracked.stale = true
			return swarm.Unstorable, nil
		case err != nil:
			n.setDiskError(tracked, err)
			return swarm.Unstorable, nil
		}
		n.checkWhole(tracked)
		return swarm.Stored, nil
	}
}
