package cache

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

const (
	recordName = "record"
	treeName   = "tree"
	piecesName = "pieces"
	spareName  = "spare"
)

// Copy is one build on this disk, whole or not. It is safe for concurrent use.
type Copy struct {
	cache     *Cache
	manifest  *artifact.Manifest
	signature *api.Signed
	dir       string
	tree      string
	pieces    pieceCache

	encodingAhead sync.Mutex      // held by the one pass that makes deltas before they are asked for
	encoding      [256]sync.Mutex // by chunk, so that peers who ask at once share one encoding

	resumed sync.Once
	syncing sync.Mutex   // one flush at a time; taken before shape
	shape   sync.RWMutex // shared to write chunks; exclusive to make, replace or give up files; taken before mu

	mu        sync.Mutex
	held      []bool
	sums      []artifact.Checksum // of the chunks that are held
	heldBytes int64
	shaped    bool           // the tree's entries were all in place when last looked at
	dirty     map[string]int // paths to sync, each with its index in the manifest or notAFile
	dirtyLen  int64          // bytes written since the last flush began
	whole     chan struct{}
	isWhole   bool
	collected bool
	begun     bool
	bases     [4]string    // the present one first; a delta against an earlier one may still be on its way
	baseless  map[int]bool // chunks whose delta this disk's base could not decode
	watchers  []*func(i int)
	verified  []imprint // of the files, as the last Verify to pass began
}

func newCopy(d *Cache, m *artifact.Manifest, signature *api.Signed) *Copy {
	dir := filepath.Join(d.dir, m.ID())
	return &Copy{
		cache: d, manifest: m, signature: signature, dir: dir, tree: filepath.Join(dir, treeName),
		pieces: pieceCache{disk: d.disk, path: filepath.Join(dir, piecesName), manifest: m},
		held:   make([]bool, m.NumChunks()), sums: make([]artifact.Checksum, m.NumChunks()),
		dirty: map[string]int{}, whole: make(chan struct{}), baseless: map[int]bool{},
	}
}

// Manifest describes the build.
func (c *Copy) Manifest() *artifact.Manifest { return c.manifest }

// BuildSignature is the one that came with the manifest.
func (c *Copy) Signature() *api.Signed { return c.signature }

// Dir is the folder of the build's files. Call Verify before running anything in it.
func (c *Copy) Dir() string { return c.tree }

func (c *Copy) path(file int) string { return c.tree + "/" + c.manifest.Files[file].Path }

// Has says whether chunk i is held. It is false for a number that is out of range.
func (c *Copy) Has(i int) bool {
	_, held := c.sum(i)
	return held
}

func (c *Copy) sum(i int) (sum artifact.Checksum, held bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i < 0 || i >= len(c.held) {
		return 0, false
	}
	return c.sums[i], c.held[i]
}

// Have is a snapshot of Has, for every chunk.
func (c *Copy) Have() []bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.held)
}

// HeldBytes is the length of all the chunks that are held.
func (c *Copy) HeldBytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.heldBytes
}

// Whole is closed when every chunk is held and synced. Once damage is found, it returns a new channel.
func (c *Copy) Whole() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.whole
}

// IsWhole says whether Whole is closed now.
func (c *Copy) IsWhole() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.isWhole
}

// Watch calls changed after chunk i is gained or lost, until stop is called. Calls can overlap or come out of order,
// so Has says which it was. The function may call Has, Have, HeldBytes and IsWhole, and must not block.
func (c *Copy) Watch(changed func(i int)) (stop func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watchers = append(slices.Clip(c.watchers), &changed)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.watchers = slices.DeleteFunc(slices.Clone(c.watchers), func(w *func(int)) bool { return w == &changed })
	}
}

// set records that chunk i is held or is not, and tells the watchers if that is news.
func (c *Copy) set(i int, held bool, sum artifact.Checksum) {
	c.mu.Lock()
	if c.held[i] == held || held && c.collected {
		c.mu.Unlock()
		return
	}
	c.held[i], c.sums[i] = held, sum
	if held {
		c.heldBytes += int64(c.manifest.ChunkLen(i))
	} else {
		c.heldBytes -= int64(c.manifest.ChunkLen(i))
		c.unwhole()
	}
	watchers := c.watchers
	c.mu.Unlock()
	for _, changed := range watchers {
		(*changed)(i)
	}
}

func (c *Copy) drop(first, end int) {
	for i := first; i < end; i++ {
		c.set(i, false, 0)
	}
}

// unwhole needs mu.
func (c *Copy) unwhole() {
	if c.isWhole {
		c.whole, c.isWhole = make(chan struct{}), false
	}
}

// ReadChunk returns the plain bytes of chunk i, in buf if that has the capacity. If they have changed on disk it
// drops the chunk and fails with ErrMissing.
func (c *Copy) ReadChunk(i int, buf []byte) ([]byte, error) {
	sum, held := c.sum(i)
	if !held {
		return nil, c.missing(i)
	}
	n := c.manifest.ChunkLen(i)
	buf = slices.Grow(buf[:0], n)[:n]
	err := c.readAt(buf, c.manifest.ChunkOffset(i))
	switch {
	case err == nil && artifact.Sum(buf) == sum:
		return buf, nil
	case errors.Is(err, unix.EMFILE), errors.Is(err, unix.ENFILE), errors.Is(err, unix.ENOMEM):
		return nil, err // says nothing about the chunk
	}
	c.drop(i, i+1)
	return nil, errors.Join(c.missing(i), err)
}

func (c *Copy) missing(i int) error {
	return fmt.Errorf("chunk %d of build %.12s is %w", i, c.manifest.ID(), ErrMissing)
}

// readAt reads from the stream of the build's files, unchecked.
func (c *Copy) readAt(p []byte, offset int64) error {
	for extent, part := range c.manifest.Extents(p, offset) {
		if err := c.cache.disk.read(c.path(extent.File), part, extent.Offset); err != nil {
			return err
		}
	}
	return nil
}

// store writes a chunk that the caller has verified. The call that brings the last one also syncs the build.
func (c *Copy) store(i int, plain []byte, sum artifact.Checksum) error {
	err := c.write(i, plain, sum)
	switch {
	case errors.Is(err, ErrNoSpace):
		c.cache.discardCaches()
		err = c.write(i, plain, sum)
	case errors.Is(err, unix.ETXTBSY):
		if err = c.detach(i, plain); err == nil {
			err = c.write(i, plain, sum)
		}
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission), errors.Is(err, errUnshaped),
		errors.Is(err, unix.ELOOP), errors.Is(err, unix.EISDIR), errors.Is(err, unix.ENOTDIR):
		if err = c.mend(); err == nil {
			err = c.write(i, plain, sum)
		}
	}
	if err == nil {
		err = c.settle()
	}
	if c.IsWhole() {
		c.cache.warm(c) // the newest build is the likeliest base of the next, and is still in memory
	}
	return err
}

var errUnshaped = errors.New("the build's files are not all in place")

func (c *Copy) write(i int, plain []byte, sum artifact.Checksum) error {
	c.shape.RLock()
	defer c.shape.RUnlock()
	c.mu.Lock()
	collected, shaped, held := c.collected, c.shaped, c.held[i]
	c.mu.Unlock()
	switch {
	case collected:
		return ErrCollected
	case held:
		return nil
	case !shaped:
		return errUnshaped
	}
	for extent, part := range c.manifest.Extents(plain, c.manifest.ChunkOffset(i)) {
		path := c.path(extent.File)
		if err := c.cache.disk.write(path, part, extent.Offset); err != nil {
			return err
		}
		c.markDirty(path, extent.File, len(part))
	}
	c.set(i, true, sum)
	return nil
}

// retire ends all writing, before the copy's folder is removed.
func (c *Copy) retire() {
	c.shape.Lock()
	c.mu.Lock()
	c.collected = true
	c.unwhole()
	c.mu.Unlock()
	c.shape.Unlock()
	c.pieces.close()
	c.drop(0, c.manifest.NumChunks())
}
