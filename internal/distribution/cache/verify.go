package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

// Verify reads the whole build from disk, and returns nil only if it is whole and every byte, mode and link matches the
// manifest. Call it before each start, because bits can flip at any time and leave no other trace. It repairs modes,
// links and sizes. It drops damaged chunks so that they are fetched again, and then fails with ErrMissing.
func (c *Copy) Verify(ctx context.Context) error {
	err := c.verify(ctx)
	if err == nil && !c.Untouched() {
		// A file changed meanwhile, perhaps in a part that had been read already. Repeat only once, or something that
		// keeps touching a file could keep the build from ever running.
		err = c.verify(ctx)
	}
	if err != nil {
		return fmt.Errorf("verifying build %.12s: %w", c.manifest.ID(), err)
	}
	return nil
}

func (c *Copy) verify(ctx context.Context) error {
	if err := c.writer.layOut(); err != nil {
		return err
	}
	if c.cache.options.WriteProtect {
		c.tree.writeProtect()
	}
	before := c.tree.versions()
	// Unmapping interrupts every core that the process runs on, so each worker takes a run of chunks at a time.
	run := max(1, min(maxMappedBytes, int(c.manifest.Size()>>8))/c.manifest.ChunkBytes())
	err := c.manifest.EachChunk(c.cache.workers, func(first int, buf []byte) error {
		if first%run != 0 {
			return nil
		}
		return cmp.Or(c.verifyChunks(first, min(first+run, c.manifest.NumChunks()), buf), ctx.Err())
	})
	if err != nil {
		return err
	}
	if err := c.writer.syncIfDue(); err != nil {
		return err
	}
	if !c.IsWhole() {
		return fmt.Errorf("%d of its %d bytes are %w", c.missingBytes(), c.manifest.Size(), ErrMissing)
	}
	c.verified.Store(&before)
	return nil
}

// maxMappedBytes bounds one mapping, which counts as the process's memory while it lasts.
const maxMappedBytes = 8 << 20

// verifyChunks drops the damaged chunks from first up to end.
func (c *Copy) verifyChunks(first, end int, buf []byte) error {
	sound := make([]bool, end-first)
	c.tree.viewChunks(first, end, func(i int, plain []byte) {
		sum, held := c.checksum(i)
		sound[i-first] = held && artifact.Sum(plain) == sum
	})
	for i := first; i < end; i++ {
		if sound[i-first] {
			continue
		}
		if _, err := c.ReadChunk(i, buf); err != nil && !errors.Is(err, ErrMissing) {
			return err
		}
	}
	return nil
}

// maxRereadBytes bounds what Untouched reads, so that it stays quick.
const maxRereadBytes = 32 << 20

// Untouched reports whether the copy is whole, and no file has been written, replaced or had its mode changed since the
// start of the last Verify that passed. It does not read those files, so it cannot see a bit that the disk itself has
// flipped.
//
// A file also looks changed when another build gains or loses a link to it. So if only a few files look changed, they
// are read again, and count as untouched if they match.
func (c *Copy) Untouched() bool {
	verified := c.verified.Load()
	if verified == nil {
		return false
	}
	now := c.tree.versions()
	if slices.Equal(now, *verified) {
		return c.IsWhole()
	}
	var changed []int
	for file := range now {
		if now[file] != (*verified)[file] {
			changed = append(changed, file)
		}
	}
	return c.filesMatch(changed) && slices.Equal(c.tree.versions(), now) && c.IsWhole()
}

// filesMatch reads some files, given in order, and reports whether they match the manifest. It gives up if that takes
// more than maxRereadBytes.
func (c *Copy) filesMatch(files []int) bool {
	m := c.manifest
	var chunks []int
	for _, file := range files {
		for i, end := m.ChunksOf(file); i < end; i++ {
			chunks = append(chunks, i)
		}
	}
	chunks = slices.Compact(chunks)
	if len(chunks) > maxRereadBytes/m.ChunkBytes() {
		return false
	}
	buf := make([]byte, m.ChunkBytes())
	for _, i := range chunks {
		if _, err := c.ReadChunk(i, buf); err != nil {
			return false
		}
	}
	return !slices.ContainsFunc(files, func(file int) bool { return !entryMatches(c.tree.path(file), m.Files[file]) })
}
