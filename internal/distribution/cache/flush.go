package cache

import (
	"maps"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

const (
	// flushEveryBytes is how much is written before it is synced in the background, so that the disk works while
	// the network does and the last chunk leaves little to wait for.
	flushEveryBytes = 16 << 20
	// maxSyncs bounds the files being synced at once. Together they share the file system's journal commits.
	maxSyncs = 16
	// notAFile stands in dirty for a path that holds no chunks.
	notAFile = -1
)

func (c *Copy) markDirty(path string, file, n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dirty[path] = file
	c.dirtyLen += int64(n)
}

// markAllDirty notes everything that must be synced for the build to be found again after a power cut.
func (c *Copy) markAllDirty() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unwhole()
	for _, path := range []string{filepath.Dir(c.cache.dir), c.cache.dir, c.dir, c.dir + "/" + recordName, c.tree} {
		c.dirty[path] = notAFile
	}
	for i, f := range c.manifest.Files {
		if f.Size > 0 {
			c.dirty[c.path(i)] = i
		} else if f.Kind != artifact.Symlink {
			c.dirty[c.path(i)] = notAFile
		}
	}
}

// settle follows every change. If all chunks are held it syncs them and makes the copy whole.
func (c *Copy) settle() error {
	c.mu.Lock()
	finish, due := c.complete() && !c.isWhole, c.dirtyLen >= flushEveryBytes
	c.mu.Unlock()
	if finish {
		return c.finish()
	}
	if due && c.syncing.TryLock() {
		go func() {
			defer c.syncing.Unlock()
			_ = c.flush() // what failed has been dropped, and will fail again where someone can be told
		}()
	}
	return nil
}

// complete needs mu.
func (c *Copy) complete() bool { return c.heldBytes == c.manifest.Size() && c.shaped && !c.collected }

func (c *Copy) finish() error {
	c.syncing.Lock()
	defer c.syncing.Unlock()
	for {
		if err := c.flush(); err != nil || c.declareWhole() {
			return err
		}
	}
}

// declareWhole makes a complete copy whole. It returns false if more was written during the last flush.
func (c *Copy) declareWhole() bool {
	// Waits out any second writer of a chunk, whose open file would keep the program from starting.
	c.shape.Lock()
	defer c.shape.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.complete() || c.isWhole {
		return true
	}
	if c.isWhole = len(c.dirty) == 0; c.isWhole {
		close(c.whole)
	}
	return c.isWhole
}

// flush syncs all that is dirty. It needs syncing.
func (c *Copy) flush() error {
	c.mu.Lock()
	dirty := c.dirty
	c.dirty, c.dirtyLen = map[string]int{}, 0
	c.mu.Unlock()
	var group errgroup.Group
	group.SetLimit(maxSyncs)
	for _, path := range slices.Sorted(maps.Keys(dirty)) {
		group.Go(func() error {
			err := c.cache.disk.sync(path)
			if err != nil && c.isCollected() {
				return ErrCollected
			} else if err != nil {
				c.distrust(path, dirty[path])
			}
			return err
		})
	}
	return group.Wait()
}

// distrust follows a failed sync. Linux may have thrown the file's pages away, and a second sync would then succeed,
// so its chunks must be written again. For any other path one chunk is dropped, whose return is the retry.
func (c *Copy) distrust(path string, file int) {
	c.shape.Lock() // a chunk that is being written now may be among those lost
	defer c.shape.Unlock()
	c.mu.Lock()
	c.dirty[path], c.shaped = file, false
	c.mu.Unlock()
	if file == notAFile {
		c.drop(0, min(1, c.manifest.NumChunks()))
	} else {
		c.drop(c.manifest.ChunksOf(file))
	}
}
