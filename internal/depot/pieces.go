package depot

import (
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/internal/artifact"
)

// buffers lends a fixed number of buffers, and so bounds both the memory and the cores that their users take.
type buffers chan []byte

func newBuffers(n int) buffers {
	b := make(buffers, n)
	for range n {
		b <- nil
	}
	return b
}

// take waits for a buffer, which must be sent back.
func (b buffers) take(n int) []byte { return slices.Grow((<-b)[:0], n) }

// PutPiece decodes a piece of chunk i, checks it, and stores it. It does not keep piece, and ignores a chunk that is
// already held. The call that completes the build returns when that is synced. An error that is neither ErrBadPiece
// nor ErrNoBase is this disk's.
func (c *Copy) PutPiece(i int, piece []byte) error {
	m := c.manifest
	if i < 0 || i >= m.NumChunks() {
		return fmt.Errorf("%w: build %.12s has no chunk %d", ErrBadPiece, m.ID(), i)
	}
	if c.Has(i) {
		return nil
	}
	if len(piece) == m.ChunkLen(i) {
		if _, err := m.Decode(i, piece, nil); err != nil {
			return err
		}
		return c.store(i, piece, artifact.Sum(piece))
	}
	buf := c.depot.decoding.take(m.ChunkLen(i))
	defer func() { c.depot.decoding <- buf }()
	plain, err := m.Decode(i, piece, buf)
	if err != nil {
		return err
	}
	// Cached first, because storing announces the chunk and the first request follows at once.
	c.pieces.put(pieceKey{chunk: i}, piece)
	return c.store(i, plain, artifact.Sum(plain))
}

// BaseFor names the build to offer as a base when asking a peer for chunk i, or is empty if this disk has none.
func (c *Copy) BaseFor(i int) string {
	c.mu.Lock()
	id, failed := c.base, c.baseless[i]
	c.mu.Unlock()
	// With much of the base missing, most deltas would be fetched in vain.
	if base := c.depot.peek(id); failed || base == nil || base == c || base.HeldBytes() < base.manifest.Size()/4*3 {
		return ""
	}
	return id
}

// Piece returns the smallest piece of chunk i that is at hand for a peer that holds base, which may be empty. It is
// in buf, if that has the capacity for the chunk. The error is ErrMissing if the chunk is not held, or was damaged.
func (c *Copy) Piece(i int, base string, buf []byte) ([]byte, error) {
	if !c.Has(i) {
		return nil, c.missing(i)
	}
	key := pieceKey{chunk: i}
	piece, known := c.pieces.get(key, buf)
	if len(piece) > 0 {
		return piece, nil
	}
	plain, err := c.ReadChunk(i, buf)
	if err != nil || known {
		return plain, err
	}
	spare := c.depot.encoding.take(len(plain))
	defer func() { c.depot.encoding <- spare }()
	if piece = artifact.Encode(plain, spare); len(piece) == len(plain) {
		c.pieces.put(key, nil)
		return plain, nil
	}
	c.pieces.put(key, piece)
	return append(plain[:0], piece...), nil
}
