package cache

import (
	"errors"
	"fmt"
	"strings"
	"sync"
)

// PutPiece decodes a piece of chunk i, checks it, and stores it. It does not keep piece, and ignores a chunk that is
// already held. The call that completes the build returns once the build is synced. Any error other than ErrBadPiece
// and ErrNoBase comes from this disk.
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
		return c.store(i, piece)
	}
	buf := c.cache.decoding.take(m.ChunkLen(i))
	defer c.cache.decoding.giveBack(buf)
	plain, base, err := c.decode(i, piece, buf)
	if err != nil {
		return err
	}
	// Cache the piece first: storing the chunk announces it to peers, and their first request follows at once.
	c.encoder.pieces.put(pieceKey{i, base}, piece)
	return c.store(i, plain)
}

// decode returns the verified chunk and, if the piece is a delta, the id of its base.
func (c *Copy) decode(i int, piece, buf []byte) (plain []byte, baseID string, err error) {
	m := c.manifest
	prefix := m.BaseOf(i, piece)
	if prefix == "" {
		plain, err = m.Decode(i, piece, buf)
		return plain, "", err
	}
	baseID = c.bases.find(prefix)
	if baseID == "" {
		return nil, "", fmt.Errorf("%w: chunk %d came as a delta against %s, which was never offered", ErrBadPiece, i, prefix)
	}
	plain, err = c.decodeDelta(i, piece, buf, c.cache.peek(baseID))
	if errors.Is(err, ErrNoBase) {
		c.bases.markUnusable(i)
	}
	return plain, baseID, err
}

func (c *Copy) decodeDelta(i int, piece, buf []byte, base *Copy) ([]byte, error) {
	m := c.manifest
	if base == nil {
		return nil, fmt.Errorf("chunk %d of build %.12s: %w", i, m.ID(), ErrNoBase)
	}
	// The base is first read unchecked, since a result with the right hash proves it sound. Only after a failure is it
	// worth checking the base, to learn whether this disk or the sender is at fault.
	if plain, err := m.DecodeDelta(i, piece, buf, base.asBase(base.tree.read)); err == nil {
		return plain, nil
	}
	return m.DecodeDelta(i, piece, buf, base.asBase(base.readChecked))
}

// BaseFor returns the build to offer as a base when asking a peer for chunk i, or "" if this disk has no usable one.
func (c *Copy) BaseFor(i int) string {
	id := c.bases.currentFor(i)
	base := c.cache.peek(id)
	// With much of the base missing, most deltas would be fetched in vain.
	if base == nil || base == c || base.HeldBytes() < base.manifest.Size()/4*3 {
		return ""
	}
	return id
}

// A baseList is the builds that have been offered to peers as bases for the deltas of one build.
type baseList struct {
	mu       sync.Mutex
	ids      [4]string    // the current base first; a delta against an earlier one may still be on its way
	unusable map[int]bool // the chunks whose deltas need a part of the base that this disk lacks
}

func (b *baseList) setCurrent(id string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if id != b.ids[0] {
		copy(b.ids[1:], b.ids[:])
		b.ids[0] = id
		b.unusable = map[int]bool{}
	}
}

// currentFor returns the current base, or "" if it is unusable for this chunk.
func (b *baseList) currentFor(chunk int) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.unusable[chunk] {
		return ""
	}
	return b.ids[0]
}

func (b *baseList) markUnusable(chunk int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unusable[chunk] = true
}

// find returns the base whose id starts with prefix, or "".
func (b *baseList) find(prefix string) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, id := range b.ids {
		if strings.HasPrefix(id, prefix) {
			return id
		}
	}
	return ""
}
