package cache

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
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
		return c.store(i, piece, origin{piece: piece})
	}
	buf := c.cache.decoding.take(m.ChunkLen(i))
	defer c.cache.decoding.giveBack(buf)
	plain, from, err := c.decode(i, piece, buf)
	if err != nil {
		return err
	}
	return c.store(i, plain, from)
}

// decode returns the verified chunk, and what it was made from.
func (c *Copy) decode(i int, piece, buf []byte) (plain []byte, from origin, err error) {
	m := c.manifest
	from.piece = piece
	prefix := m.BaseOf(i, piece)
	if prefix == "" {
		plain, err = m.Decode(i, piece, buf)
		return plain, from, err
	}
	baseID := c.bases.find(prefix)
	if baseID == "" {
		return nil, from, fmt.Errorf("%w: chunk %d came as a delta against %s, which was never offered", ErrBadPiece, i, prefix)
	}
	// The base is first read unchecked, since a result with the right hash proves it sound. Only after a failure is it
	// worth checking the base, to learn whether this disk or the sender is at fault.
	from.base = c.cache.peek(baseID)
	if plain, from.needs, err = decodeDelta(m, i, piece, buf, from.base, from.base.read); err != nil {
		plain, from.needs, err = decodeDelta(m, i, piece, buf, from.base, from.base.readChecked)
	}
	if errors.Is(err, ErrNoBase) {
		c.bases.markUnusable(i)
	}
	return plain, from, err
}

// decodeDelta returns the verified chunk, and which chunks of the base it took. The base may be nil.
func decodeDelta(m *artifact.Manifest, i int, piece, buf []byte, base *Copy, read readFunc) (plain []byte, needs []int, err error) {
	if base == nil {
		return nil, nil, fmt.Errorf("chunk %d of build %.12s: %w", i, m.ID(), ErrNoBase)
	}
	plain, err = m.DecodeDelta(i, piece, buf, base.asBase(func(p []byte, offset int64) error {
		for j, end := base.manifest.ChunksIn(offset, int64(len(p))); j < end; j++ {
			needs = append(needs, j)
		}
		return read(p, offset)
	}))
	slices.Sort(needs)
	return plain, slices.Compact(needs), err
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
