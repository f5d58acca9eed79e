package cache

import (
	"fmt"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

// putInPlace is PutPiece in one pass: it decodes the piece into the pages that will be run, and hashes it there. Done is false if the
// chunk has no such pages or cannot get them, or if an encoded piece fails. The ordinary way then finds out why.
func (c *Copy) putInPlace(i int, piece []byte, a Arrival) (done bool, err error) {
	m := c.memory.Load()
	if m == nil || m.volume == nil || !m.volume.enter() {
		return false, nil
	}
	v := m.volume
	defer v.leave()
	plain, from := v.viewChunk(i), origin{piece: piece}
	if plain == nil {
		return false, nil
	}
	// A plain piece is its chunk, so its buffer is free as soon as it has been copied.
	isPlain, released := len(piece) == len(plain), false
	var sum artifact.Checksum
	expand := func() (ok bool) {
		c.cache.expanding <- struct{}{}
		_ = onMapping(func() {
			if c.expand(i, plain, &from) == nil {
				sum, ok = artifact.Sum(plain), true // The chunk is in this core's cache now, and will not be after the hash.
			}
		})
		<-c.cache.expanding
		if released = isPlain && ok; released {
			from.piece = plain
			a.release()
		}
		return ok
	}
	wrote, err := v.write(i, func() (artifact.Checksum, bool, error) {
		if !c.hasher.matches(i, plain, a.Lingers, expand) {
			return sum, false, fmt.Errorf("chunk %d of build %.12s: %w: its hash is wrong", i, c.id(), ErrBadPiece)
		}
		return sum, true, nil
	})
	if released && !wrote {
		return true, err
	} else if !wrote {
		return false, nil
	}
	_ = m.settle() // Verify makes up for a failure.
	return true, c.storeDurably(i, plain, sum, from)
}

// expand decodes from.piece into plain, unchecked, and notes what it took from a base.
func (c *Copy) expand(i int, plain []byte, from *origin) error {
	prefix := c.manifest.BaseOf(i, from.piece)
	if prefix == "" {
		return c.manifest.Expand(i, from.piece, plain, artifact.Base{})
	}
	if from.base = c.cache.peek(c.bases.find(prefix)); from.base == nil {
		return ErrNoBase
	}
	taken := chunkList{manifest: from.base.manifest}
	base := from.base.asBase(from.base.read)
	if a := from.base.assembled(); a != nil && a.volume != nil && a.volume.enter() {
		defer a.volume.leave()
		base.View = a.volume.view
	}
	err := c.manifest.Expand(i, from.piece, plain, taken.notingAll(base))
	from.needs = taken.sorted()
	return err
}
