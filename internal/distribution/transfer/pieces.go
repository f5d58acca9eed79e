package transfer

import (
	"encoding/binary"
	"errors"
	"fmt"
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
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A data connection carries nothing but answers, in the order of the requests. Each is its length and its bytes, and a
// length of zero is a refusal.
const (
	lengthBytes = 4
	// Small answers are written together, until they make batchBytes or have taken batchTime to prepare.
	batchBytes = 32 << 10
	batchTime  = 3 * time.Millisecond
	// encoders is how many goroutines a store uses to encode deltas for one peer.
	encoders = 4
	// stallLimit is how long a peer may take to accept one write.
	stallLimit = time.Minute
)

// buffers are borrowed for one answer at a time, so that memory use depends on traffic and not on the number of peers.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// An upload is an answer that we owe a peer. The zero value is a refusal.
type upload struct {
	manifest  *artifact.Manifest
	signature *api.Signed
	copy      *cache.Copy
	piece     int
	base      string
}

func (n *Node) upload(u swarm.Upload) upload {
	if tracked := n.builds[u.Build]; tracked != nil {
		return upload{tracked.manifest, tracked.signature, tracked.copy, u.Piece, u.Base}
	}
	return upload{}
}

func (n *Node) queueUpload(l *link, u upload) {
	if len(l.uploads) == swarm.MaxRequests {
		l.data.Close() // Its loops fail, and unlink it.
		return
	}
	l.uploads = append(l.uploads, u)
	if !l.sendingPieces {
		l.sendingPieces = true
		n.tasks.Go(func() { n.sendPieces(l) })
	}
}

// appendAnswer appends the upload's length and bytes.
func (u upload) appendAnswer(b []byte) []byte {
	start := len(b) + lengthBytes
	b = append(b, make([]byte, lengthBytes)...)
	switch {
	case u.piece == swarm.Manifest && u.manifest != nil:
		b, _ = proto.MarshalOptions{}.MarshalAppend(b, &api.SignedManifest{Manifest: u.manifest.Bytes(), Signature: u.signature})
	case u.piece != swarm.Manifest && u.copy != nil:
		b = slices.Grow(b, u.manifest.ChunkBytes())
		if piece, err := u.copy.Piece(u.piece, u.base, b[start:]); err == nil {
			b = append(b, piece...) // It is there already, so this moves nothing.
		}
	}
	binary.BigEndian.PutUint32(b[start-lengthBytes:], uint32(len(b)-start))
	return b
}

// sendPieces writes the link's queued answers until none are left. It handles a failure as sendMessages does.
func (n *Node) sendPieces(l *link) {
	for {
		n.mu.Lock()
		owed := l.uploads
		l.uploads = nil
		l.sendingPieces = len(owed) > 0
		n.mu.Unlock()
		if len(owed) == 0 {
			return
		}
		if n.writeAnswers(l, owed) != nil {
			l.data.Close()
			return
		}
	}
}

func (n *Node) writeAnswers(l *link, owed []upload) error {
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	if n.isStore() {
		defer encodeAhead(owed)()
	}
	for len(owed) > 0 {
		began := time.Now()
		for *buf = (*buf)[:0]; len(owed) > 0 && (len(*buf) == 0 || len(*buf) < batchBytes && time.Since(began) < batchTime); {
			*buf, owed = owed[0].appendAnswer(*buf), owed[1:]
		}
		for rest := *buf; len(rest) > 0; {
			allowed, ok := n.uploads.wait(len(rest), l.closed)
			if !ok {
				return net.ErrClosed
			}
			l.data.SetWriteDeadline(time.Now().Add(stallLimit))
			if err := l.data.WriteAll(rest[:allowed]); err != nil {
				return err
			}
			rest = rest[allowed:]
		}
	}
	return nil
}

// encodeAhead encodes the requested deltas in parallel. The cache keeps the results, so the writer finds them ready.
func encodeAhead(owed []upload) (wait func()) {
	var workers sync.WaitGroup
	for first := 1; first <= encoders && first < len(owed) && owed[first].base != ""; first++ {
		workers.Go(func() {
			buf := buffers.Get().(*[]byte)
			defer buffers.Put(buf)
			for i := first; i < len(owed); i += encoders {
				*buf = owed[i].appendAnswer((*buf)[:0])
			}
		})
	}
	return workers.Wait
}

func (n *Node) readPieces(l *link) error {
	var header [lengthBytes]byte
	for {
		if _, err := io.ReadFull(l.data, header[:]); err != nil {
			return err
		}
		if err := n.readAnswer(l, int64(binary.BigEndian.Uint32(header[:]))); err != nil {
			return err
		}
	}
}

func (n *Node) readAnswer(l *link, length int64) error {
	n.mu.Lock()
	build, piece, expected := l.peer.Expected()
	n.mu.Unlock()
	limit := int64(artifact.MaxPieceBytes)
	if piece == swarm.Manifest {
		limit = maxSignedManifestBytes
	}
	if !expected || length > limit {
		return fmt.Errorf("the peer sent %d bytes that were not asked for", length)
	}
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	*buf = slices.Grow((*buf)[:0], int(length))[:length]
	if _, err := io.ReadFull(l.data, *buf); err != nil {
		return err
	}

	var finish func(now swarm.Time) (swarm.Outcome, error)
	switch {
	case length == 0:
		finish = func(swarm.Time) (swarm.Outcome, error) { return swarm.Refused, nil }
	case piece == swarm.Manifest:
		finish = n.receiveManifest(build, *buf)
	default:
		finish = n.receivePiece(build, piece, *buf)
	}
	n.update(func(now swarm.Time) {
		outcome, badBytes := finish(now)
		if badBytes != nil {
			n.Log.Warn("a neighbour sent wrong bytes; asking others",
				"neighbour", l.peer.Node.Name, "build", fleet.Short(build), "error", badBytes)
		}
		if !l.isClosed() {
			n.core.Answered(now, l.peer, outcome, int(length))
		}
	})
	return nil
}

// receiveManifest does the slow part of taking a manifest, and returns the part that needs the lock.
func (n *Node) receiveManifest(build string, answer []byte) func(swarm.Time) (swarm.Outcome, error) {
	manifest, signature, err := n.checkManifest(build, answer)
	return func(now swarm.Time) (swarm.Outcome, error) {
		if err != nil {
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
