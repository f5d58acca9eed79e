package cache

import (
	"context"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// SalvageWhenStalled calls Salvage whenever no chunk has come for a while. It returns when the build is whole or removed, or ctx ends.
func (c *Copy) SalvageWhenStalled(ctx context.Context) {
	const (
		minPause   = 2 * time.Second
		restFactor = 20 // A large file that has been overwritten takes long to hash, and does not get better.
	)
	for pause := minPause; !c.IsWhole() && !c.isClosed(); {
		held := c.HeldBytes()
		if !wait.Sleep(ctx, pause) {
			return
		}
		if began := time.Now(); c.HeldBytes() <= held {
			c.Salvage()
			pause = max(minPause, restFactor*time.Since(began))
		}
	}
}

// Salvage looks on this disk for the missing chunks of a build and of its bases. A chunk is dropped when one read of it fails,
// or when its base loses a part that it needs, and both can pass. What is found is written again, because after a failed
// sync it may be in memory only.
func (c *Copy) Salvage() {
	var deep []*link // those that cannot be read chunk by chunk
	below := c
	for below != nil && below.decodings() > maxDecodings {
		if l := below.link.Load(); l != nil {
			deep, below = append(deep, l), l.base
		}
	}
	below.salvageChunks()
	if len(deep) > 0 && c.missingBytes() > 0 {
		for _, l := range deep {
			l.scanned.Store(false)
		}
		c.scanLink(deep[0])
	}
}

func (c *Copy) salvageChunks() {
	if c == nil {
		return
	}
	if c.base().salvageChunks(); c.missingBytes() == 0 {
		return
	}
	// An error of the disk will be met again, by the next call or the next piece.
	_ = c.manifest.EachChunk(c.cache.workers, func(i int, buf []byte) error {
		if c.Has(i) {
			return nil
		}
		if plain, from := c.findAgain(i, buf); plain != nil {
			return c.store(i, plain, from)
		}
		return nil
	})
}

// findAgain returns a missing chunk, verified, if the durable form still gives it.
func (c *Copy) findAgain(i int, buf []byte) ([]byte, origin) {
	l := c.link.Load()
	if l == nil {
		if c.files.isLost(i) && c.files.tree.read(buf, c.manifest.ChunkOffset(i)) == nil && c.manifest.Matches(i, buf) {
			return buf, origin{piece: buf}
		}
		return nil, origin{}
	}
	piece, _ := l.readUnchecked(i, nil)
	if _, same := l.same[i]; len(piece) == 0 && !same {
		return nil, origin{}
	}
	plain, needs, err := l.decode(i, piece, buf, l.base.readChecked)
	if err != nil {
		return nil, origin{}
	}
	return plain, origin{piece: piece, base: l.base, needs: needs}
}
