package cache

import (
	"os"
	"slices"
	"syscall"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

const (
	// maxDonors bounds the builds, beside the base, in which a new one looks for its chunks.
	maxDonors = 3
	// blockBytes is what a file system is assumed to round each file up to.
	blockBytes = 4096
)

func (c *Copy) begin(base string) error {
	c.mu.Lock()
	if c.begun = true; base != c.bases[0] {
		copy(c.bases[1:], c.bases[:])
		c.bases[0] = base
		clear(c.baseless)
	}
	c.mu.Unlock()
	c.cache.warm(c.cache.peek(base))
	c.resume()
	if c.IsWhole() {
		return nil
	}
	if err := c.mend(); err != nil {
		return err
	}
	c.cache.mu.Lock()
	donors := slices.Concat([]string{base}, c.cache.recent)
	c.cache.mu.Unlock()
	for _, id := range donors {
		if donor := c.cache.peek(id); donor != nil && donor != c {
			if err := c.borrow(donor); err != nil {
				return err
			}
		}
	}
	if b := c.cache.peek(base); b != nil {
		b.resume() // now, so that no piece waits for it
	}
	return c.settle()
}

// resume finds, once, the chunks that an earlier process left. Its errors are not lost: whatever failed fails again
// in Begin, PutPiece or Verify.
func (c *Copy) resume() {
	c.resumed.Do(func() {
		if _, err := os.Lstat(c.tree); err != nil {
			return
		}
		_ = c.mend()
		_ = c.manifest.EachChunk(c.cache.workers, func(i int, buf []byte) error {
			c.cache.haste.giveWay(c)
			if c.readAt(buf, c.manifest.ChunkOffset(i)) == nil && c.manifest.Matches(i, buf) {
				c.set(i, true, artifact.Sum(buf))
			}
			return nil
		})
		_ = c.settle()
	})
}

// borrow copies every chunk that c lacks and donor holds. Equal hashes make a second SHA-256 needless.
func (c *Copy) borrow(donor *Copy) error {
	offered := make(map[artifact.Hash]int, donor.manifest.NumChunks())
	for j := range donor.manifest.NumChunks() {
		offered[donor.manifest.ChunkHash(j)] = j
	}
	return c.manifest.EachChunk(c.cache.workers, func(i int, buf []byte) error {
		j, ok := offered[c.manifest.ChunkHash(i)]
		if !ok || c.Has(i) || donor.manifest.ChunkLen(j) != len(buf) {
			return nil
		}
		donor.resume()
		plain, err := donor.ReadChunk(j, buf)
		if err != nil {
			return nil // it will come from a peer
		}
		return c.store(i, plain, artifact.Sum(plain))
	})
}

// unallocatedBytes is the room that the build needs, beyond what its files already take on disk.
func (c *Copy) unallocatedBytes() (need int64) {
	for i, f := range c.manifest.Files {
		if info, err := os.Lstat(c.path(i)); err == nil {
			need += max(0, f.Size-info.Sys().(*syscall.Stat_t).Blocks*512)
		} else {
			need += f.Size + blockBytes
		}
	}
	return need
}

// unwrittenBytes is the room that has been promised to this copy and that it has not used yet.
func (c *Copy) unwrittenBytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.begun {
		return 0
	}
	return c.manifest.Size() - c.heldBytes
}
