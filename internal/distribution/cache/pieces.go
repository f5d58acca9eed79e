package cache

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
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
	buf := c.cache.decoding.take(m.ChunkLen(i))
	defer func() { c.cache.decoding <- buf }()
	plain, base, err := c.decode(i, piece, buf)
	if err != nil {
		return err
	}
	// Cached first, because storing announces the chunk and the first request follows at once.
	c.pieces.put(pieceKey{i, base}, piece)
	return c.store(i, plain, artifact.Sum(plain))
}

// decode also names the base that the piece needed, if any.
func (c *Copy) decode(i int, piece, buf []byte) (plain []byte, baseID string, err error) {
	m, tag := c.manifest, c.manifest.BaseOf(i, piece)
	if tag == "" {
		plain, err = m.Decode(i, piece, buf)
		return plain, "", err
	}
	if baseID = c.offered(tag); baseID == "" {
		return nil, "", fmt.Errorf("%w: chunk %d came as a delta against %s, which was never offered", ErrBadPiece, i, tag)
	}
	if base := c.cache.peek(baseID); base == nil {
		err = fmt.Errorf("chunk %d of build %.12s: %w", i, m.ID(), ErrNoBase)
	} else if plain, err = m.DecodeDelta(i, piece, buf, base.asBase(base.readAt)); err != nil {
		// The chunk's hash has just checked the base too. Only now is it worth finding out which side is at fault.
		plain, err = m.DecodeDelta(i, piece, buf, base.asBase(base.readChecked))
	}
	if errors.Is(err, ErrNoBase) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.baseless[i] = true
	}
	return plain, baseID, err
}

// offered gives the base, among those that Begin was given, whose name starts with tag.
func (c *Copy) offered(tag string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.bases[:], func(id string) bool { return strings.HasPrefix(id, tag) }); i >= 0 {
		return c.bases[i]
	}
	return ""
}

// BaseFor names the build to offer as a base when asking a peer for chunk i, or is empty if this disk has none.
func (c *Copy) BaseFor(i int) string {
	c.mu.Lock()
	id, failed := c.bases[0], c.baseless[i]
	c.mu.Unlock()
	// With much of the base missing, most deltas would be fetched in vain.
	if base := c.cache.peek(id); failed || base == nil || base == c || base.HeldBytes() < base.manifest.Size()/4*3 {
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
	if base != "" {
		if piece := c.delta(i, base, buf); piece != nil {
			return piece, nil
		}
	}
	piece, err := c.encoded(pieceKey{chunk: i}, buf, artifact.Encode)
	if piece == nil && err == nil {
		return c.ReadChunk(i, buf)
	}
	return piece, err
}

// delta is nil if there is none to forward, and this cache cannot make one that is worthwhile.
func (c *Copy) delta(i int, base string, buf []byte) []byte {
	if piece, known := c.pieces.get(pieceKey{i, base}, buf); known {
		return piece
	}
	index := c.cache.awaitIndex(base)
	if index == nil {
		return nil
	}
	encode := func(i int, buf []byte) []byte {
		piece, _ := c.encoded(pieceKey{i, base}, buf, func(plain, spare []byte) []byte {
			return index.Delta(plain, c.manifest.ChunkOffset(i), spare)
		})
		return piece
	}
	piece := encode(i, buf)
	// One useful delta means that the rest will be asked for, and a peer's requests are served one by one.
	if piece != nil && c.encodingAhead.TryLock() {
		go func() {
			defer c.encodingAhead.Unlock()
			_ = c.manifest.EachChunk((c.cache.workers+1)/2, func(i int, buf []byte) error {
				if c.Has(i) && !c.pieces.knows(pieceKey{i, base}) {
					encode(i, buf)
				}
				return nil
			})
		}()
	}
	return piece
}

// encoded returns the piece under key, calling encode only if no one has before. If encode makes nothing smaller
// than the chunk, this call returns what it did make, and later calls return nil.
func (c *Copy) encoded(key pieceKey, buf []byte, encode func(plain, spare []byte) []byte) ([]byte, error) {
	if piece, known := c.pieces.get(key, buf); known {
		return piece, nil
	}
	turn := &c.encoding[key.chunk%len(c.encoding)]
	turn.Lock()
	defer turn.Unlock()
	if piece, known := c.pieces.get(key, buf); known {
		return piece, nil
	}
	plain, err := c.ReadChunk(key.chunk, buf)
	if err != nil {
		return nil, err
	}
	spare := c.cache.encoding.take(len(plain))
	defer func() { c.cache.encoding <- spare }()
	piece := encode(plain, spare)
	if piece == nil || len(piece) == len(plain) {
		c.pieces.put(key, nil)
		return piece, nil
	}
	c.pieces.put(key, piece)
	return append(plain[:0], piece...), nil
}
