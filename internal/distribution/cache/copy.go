package cache

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

// Copy is one build on this disk, whole or not. It is safe for concurrent use. Each of its parts has its own locks.
type Copy struct {
	*chunkSet
	cache   *Cache
	tree    *tree
	writer  writer
	bases   baseList
	encoder encoder
	growing growingIndex

	beginning sync.Mutex // held by begin, so that two callers do not do the same work
	scanned   sync.Once
	begun     atomic.Bool                   // Begin has been called, so disk space is reserved for the missing chunks
	verified  atomic.Pointer[[]fileVersion] // the files' versions at the start of the last Verify that passed
}

func newCopy(d *Cache, m *artifact.Manifest, signature *api.Signed) *Copy {
	t := &tree{disk: d.disk, manifest: m, signature: signature, dir: filepath.Join(d.dir, m.ID()), workers: d.workers}
	c := &Copy{chunkSet: newChunkSet(m), cache: d, tree: t}
	c.writer = writer{tree: t, chunks: c.chunkSet}
	c.encoder = encoder{copy: c, pieces: pieceCache{disk: d.disk, path: filepath.Join(t.dir, piecesName), manifest: m}}
	return c
}

// Manifest describes the build.
func (c *Copy) Manifest() *artifact.Manifest { return c.manifest }

// Signature returns the signed api.BuildSignature that came with the manifest.
func (c *Copy) Signature() *api.Signed { return c.tree.signature }

// Dir returns the folder of the build's files. Call Verify before running anything in it.
func (c *Copy) Dir() string { return c.tree.root() }

// begin lays out the files, and fills in every chunk that this disk already has.
func (c *Copy) begin(base string) error {
	c.begun.Store(true)
	c.bases.setCurrent(base)
	c.cache.startIndex(c.cache.peek(base))
	c.scan()
	c.beginning.Lock()
	defer c.beginning.Unlock()
	if c.IsWhole() {
		return nil
	}
	if err := c.layOutSharing(c.cache.peek(base)); err != nil {
		return err
	}
	for _, other := range c.cache.similarTo(c, base) {
		if err := c.reuseChunksOf(other); err != nil {
			return err
		}
	}
	if b := c.cache.peek(base); b != nil {
		b.scan() // Otherwise the first delta would have to wait for this.
	}
	return c.settle()
}

// scan hashes the files that an earlier process left, to find which chunks they hold. It does so once. It can ignore
// errors, because whatever failed will fail again in Begin, PutPiece or Verify.
func (c *Copy) scan() {
	c.scanned.Do(func() {
		if !c.tree.exists() {
			return
		}
		_ = c.writer.layOut()
		_ = c.manifest.EachChunk(c.cache.workers, func(i int, buf []byte) error {
			if c.tree.read(buf, c.manifest.ChunkOffset(i)) == nil && c.manifest.Matches(i, buf) {
				c.add(i, artifact.Sum(buf))
			}
			return nil
		})
		_ = c.writer.syncIfDue()
	})
}

// reuseChunksOf clones or copies every chunk that c lacks and other holds. A chunk was hashed when other got it, and reading it
// checks that it has not changed, so it is not hashed again.
func (c *Copy) reuseChunksOf(other *Copy) error {
	byHash := make(map[artifact.Hash]int, other.manifest.NumChunks())
	for j := range other.manifest.NumChunks() {
		byHash[other.manifest.ChunkHash(j)] = j
	}
	return c.manifest.EachChunk(c.cache.workers, func(i int, buf []byte) error {
		j, ok := byHash[c.manifest.ChunkHash(i)]
		if !ok || c.Has(i) || other.manifest.ChunkLen(j) != len(buf) {
			return nil
		}
		other.scan()
		plain, err := other.ReadChunk(j, buf)
		if err != nil {
			return nil // The chunk will be fetched from a peer.
		}
		c.addToIndex(i, plain)
		if c.cloneChunk(i, other, j, artifact.Sum(plain)) {
			return nil
		}
		return c.store(i, plain)
	})
}

// store writes a chunk that the caller has verified. The call that stores the last one also syncs the build.
func (c *Copy) store(i int, plain []byte) error {
	c.addToIndex(i, plain)
	sum := artifact.Sum(plain)
	err := c.writer.write(i, plain, sum)
	if errors.Is(err, ErrNoSpace) {
		c.cache.discardPieces()
		err = c.writer.write(i, plain, sum)
	}
	if err != nil {
		return err
	}
	return c.settle()
}

// settle follows the gain of chunks. If none is missing any more, it makes the build whole.
func (c *Copy) settle() error {
	err := c.writer.syncIfDue()
	if c.IsWhole() {
		c.cache.startIndex(c) // The newest build is the likeliest base of the next.
	}
	return err
}

// ReadChunk returns the plain bytes of chunk i, in buf if that has the capacity. If they have changed on disk it
// drops the chunk and fails with ErrMissing.
func (c *Copy) ReadChunk(i int, buf []byte) ([]byte, error) {
	sum, held := c.checksum(i)
	if !held {
		return nil, c.errMissing(i)
	}
	n := c.manifest.ChunkLen(i)
	buf = slices.Grow(buf[:0], n)[:n]
	err := c.tree.read(buf, c.manifest.ChunkOffset(i))
	switch {
	case err == nil && artifact.Sum(buf) == sum:
		return buf, nil
	case errors.Is(err, unix.EMFILE), errors.Is(err, unix.ENFILE), errors.Is(err, unix.ENOMEM):
		return nil, err // The process is short of resources, which is no evidence against the chunk.
	}
	c.drop(i, i+1)
	return nil, errors.Join(c.errMissing(i), err)
}

func (c *Copy) errMissing(i int) error {
	return fmt.Errorf("chunk %d of build %.12s is %w", i, c.manifest.ID(), ErrMissing)
}

// readChecked fills p from an offset in the stream of all the build's files. It fails if a byte is missing or damaged.
func (c *Copy) readChecked(p []byte, offset int64) error {
	m := c.manifest
	spare := c.cache.checking.take(m.ChunkBytes())
	defer c.cache.checking.giveBack(spare)
	for i, end := m.ChunksIn(offset, int64(len(p))); i < end; i++ {
		skip := max(offset-m.ChunkOffset(i), 0)
		buf := spare
		if skip == 0 && len(p) >= m.ChunkLen(i) {
			buf = p
		}
		plain, err := c.ReadChunk(i, buf)
		if err != nil {
			return err
		}
		p = p[copy(p, plain[skip:]):]
	}
	return nil
}
