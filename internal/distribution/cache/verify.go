package cache

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

// Verify reads the whole build from disk, and returns nil only if it is whole and every byte, mode and link is as
// the manifest says. Call it before each start: bits can flip at any time, and leave no other trace. It puts right
// what it can, and drops damaged chunks so that they are fetched again; it then fails with ErrMissing.
func (c *Copy) Verify(ctx context.Context) error {
	err := c.verify(ctx)
	if err == nil && !c.Untouched() {
		// What was written may lie behind the reading. Only once, or whatever keeps touching a file could keep it from running.
		err = c.verify(ctx)
	}
	if err != nil {
		return fmt.Errorf("verifying build %.12s: %w", c.manifest.ID(), err)
	}
	return nil
}

func (c *Copy) verify(ctx context.Context) error {
	if err := c.mend(); err != nil {
		return err
	}
	if c.cache.writeProtect {
		c.writeProtect()
	}
	before := c.imprints()
	err := c.manifest.EachChunk(c.cache.workers, func(i int, buf []byte) error {
		if c.surelyIntact(i, buf) {
			return ctx.Err()
		}
		if _, err := c.ReadChunk(i, buf); err != nil && !errors.Is(err, ErrMissing) {
			return err
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	if err := c.settle(); err != nil {
		return err
	}
	if !c.IsWhole() {
		return fmt.Errorf("%d of its %d bytes are %w", c.manifest.Size()-c.HeldBytes(), c.manifest.Size(), ErrMissing)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.verified = before
	return nil
}

// writeProtect takes the write permission off the build's files, as far as it can. Its folders keep theirs, or the data
// folder could not be deleted in the usual way.
func (c *Copy) writeProtect() {
	for i, f := range c.manifest.Files {
		if info, err := os.Lstat(c.path(i)); err == nil && f.Mode().IsRegular() && info.Mode() == f.Mode() {
			_ = c.cache.disk.chmod(c.path(i), f.Mode()&^ownerWrites)
		}
	}
}

// surelyIntact is a cheaper form of ReadChunk's check, for a chunk that lies in one file. Only a yes is certain.
func (c *Copy) surelyIntact(i int, buf []byte) (intact bool) {
	sum, held := c.sum(i)
	for extent, part := range c.manifest.Extents(buf, c.manifest.ChunkOffset(i)) {
		if held && len(part) == len(buf) {
			_ = c.cache.disk.view(c.path(extent.File), extent.Offset, len(part), func(b []byte) {
				intact = artifact.Sum(b) == sum
			})
		}
	}
	return intact
}

// Untouched reports whether the copy is whole, and no file has been written, replaced or had its mode changed since a
// Verify that passed began. It reads no contents, so it cannot see a bit that the disk itself has flipped.
func (c *Copy) Untouched() bool {
	now := c.imprints()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.isWhole && slices.Equal(now, c.verified)
}

// An imprint has the time of a file's last change which, unlike that of its last write, no program can set back.
type imprint struct {
	inode   uint64
	changed unix.Timespec
}

func (c *Copy) imprints() []imprint {
	imprints := make([]imprint, len(c.manifest.Files))
	for i, f := range c.manifest.Files {
		// A running program may make files of its own in a folder.
		var stat unix.Stat_t
		if f.Kind != artifact.Folder && unix.Lstat(c.path(i), &stat) == nil {
			imprints[i] = imprint{stat.Ino, stat.Ctim}
		}
	}
	return imprints
}
