package cache

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

const (
	// flushEveryBytes is how much is written before it is synced in the background. The disk then works while the
	// network does, and little is left to sync after the last chunk.
	flushEveryBytes = 16 << 20
	// maxSyncs bounds the files being synced at once. Concurrent syncs share the file system's journal commits.
	maxSyncs = 16
	// syncAllFrom is the number of changed paths from which the whole file system is synced instead. That also waits for
	// other programs' writes, but is one commit of the journal in place of thousands.
	syncAllFrom = 256
)

var errNotLaidOut = errors.New("the build's files are not all in place")

// A writer changes a tree and syncs it, and keeps the chunkSet true of it. Only the writer makes a build whole.
type writer struct {
	tree   *tree
	chunks *chunkSet
	dirty  dirtySet

	queues [64]writeQueue // indexed by file

	flushing sync.Mutex   // allows one flush at a time; taken before layout
	layout   sync.RWMutex // shared while a chunk is written; exclusive while files are created, replaced or given up
	laidOut  atomic.Bool  // every entry was in place when last checked; set with layout held exclusively
}

// layOut creates or repairs the tree's entries, and drops the chunks whose bytes are gone.
func (w *writer) layOut() error {
	w.layout.Lock()
	defer w.layout.Unlock()
	return w.layOutLocked()
}

func (w *writer) layOutLocked() error {
	if w.chunks.isClosed() {
		return ErrCollected
	}
	changed, err := w.tree.layOut(w.chunks.drop)
	// The first check counts as a change, because a killed process can leave everything correct and nothing synced.
	if changed || !w.laidOut.Load() {
		w.markAllDirty()
	}
	w.laidOut.Store(err == nil)
	return err
}

func (w *writer) markAllDirty() {
	w.chunks.setSynced(false)
	w.tree.addAllPaths(&w.dirty)
}

// write stores a verified chunk. If the tree is in no state to take it, write repairs the tree and tries once more.
func (w *writer) write(i int, plain []byte, sum artifact.Checksum) error {
	put := func() error { return w.tree.writeChunk(i, plain, &w.dirty) }
	err := w.writeOnce(i, sum, put)
	switch {
	case errors.Is(err, unix.ETXTBSY):
		err = w.unshareRunning(i, plain)
	case errors.Is(err, errNotLaidOut), errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission),
		errors.Is(err, unix.ELOOP), errors.Is(err, unix.EISDIR), errors.Is(err, unix.ENOTDIR):
		err = w.layOut()
	default:
		return err
	}
	if err != nil {
		return err
	}
	return w.writeOnce(i, sum, put)
}

// writeOnce has put place chunk i in the tree, unless the chunk is held already.
func (w *writer) writeOnce(i int, sum artifact.Checksum, put func() error) error {
	w.layout.RLock()
	defer w.layout.RUnlock()
	switch {
	case w.chunks.isClosed():
		return ErrCollected
	case w.chunks.Has(i):
		return nil
	case !w.laidOut.Load():
		return errNotLaidOut
	}
	queue := &w.queues[w.tree.manifest.ChunkStart(i).File%len(w.queues)]
	if err := queue.do(put); err != nil {
		return err
	}
	w.chunks.add(i, sum)
	return nil
}

func (w *writer) unshareRunning(i int, plain []byte) error {
	w.layout.Lock()
	defer w.layout.Unlock()
	if w.chunks.isClosed() {
		return ErrCollected
	}
	defer w.markAllDirty()
	return w.tree.unshareRunning(i, plain)
}

// syncIfDue must follow every change. If all chunks are held, it syncs them and makes the build whole before it returns.
// Otherwise it starts a flush in the background once enough has been written.
func (w *writer) syncIfDue() error {
	if w.awaitsOnlySync() {
		return w.finish()
	}
	if w.dirty.bytesWritten() >= flushEveryBytes && w.flushing.TryLock() {
		go func() {
			defer w.flushing.Unlock()
			_ = w.flush() // A failure drops chunks. If it persists, the call that stores the last chunk reports it.
		}()
	}
	return nil
}

func (w *writer) awaitsOnlySync() bool {
	return w.chunks.missingBytes() == 0 && w.laidOut.Load() && !w.chunks.IsWhole() && !w.chunks.isClosed()
}

func (w *writer) finish() error {
	w.flushing.Lock()
	defer w.flushing.Unlock()
	for {
		if err := w.flush(); err != nil {
			return err
		}
		if again := w.declareWhole(); !again {
			return nil
		}
	}
}

// declareWhole makes the build whole if it can. It asks for another flush if more was written during the last one.
func (w *writer) declareWhole() (flushAgain bool) {
	// The lock waits for any duplicate write of a chunk, whose open file would keep the program from starting.
	w.layout.Lock()
	defer w.layout.Unlock()
	if !w.awaitsOnlySync() {
		return false
	}
	synced := w.dirty.isEmpty()
	w.chunks.setSynced(synced)
	return !synced
}

// flush syncs every dirty path. The caller holds flushing.
func (w *writer) flush() error {
	dirty := w.dirty.take()
	if len(dirty) >= syncAllFrom && w.tree.disk.canSyncAll(w.tree.dir) {
		return w.flushAll(dirty)
	}
	var group errgroup.Group
	group.SetLimit(maxSyncs)
	for _, path := range slices.Sorted(maps.Keys(dirty)) {
		group.Go(func() error {
			err := w.tree.disk.sync(path)
			if err != nil && w.chunks.isClosed() {
				return ErrCollected
			} else if err != nil {
				w.syncFailed(path, dirty[path])
			}
			return err
		})
	}
	return group.Wait()
}

func (w *writer) flushAll(dirty map[string]int) error {
	err := w.tree.disk.syncAll(w.tree.dir)
	if err != nil && w.chunks.isClosed() {
		return ErrCollected
	} else if err != nil {
		for path, file := range dirty {
			w.syncFailed(path, file)
		}
	}
	return err
}

// syncFailed drops the chunks of a file that could not be synced. Linux may have discarded the file's pages, and a
// second sync would then succeed, so they must be written again. For a path without chunks it drops chunk 0, so that
// the arrival of that chunk retries the sync.
func (w *writer) syncFailed(path string, file int) {
	w.layout.Lock() // A chunk that is being written now may be among those lost.
	defer w.layout.Unlock()
	w.dirty.add(path, file, 0)
	w.laidOut.Store(false)
	if file == noChunks {
		w.chunks.drop(0, min(1, w.tree.manifest.NumChunks()))
	} else {
		w.chunks.drop(w.tree.manifest.ChunksOf(file))
	}
}

// close waits for the writes in progress and refuses all later ones, so that the build's folder can be removed.
func (w *writer) close() {
	w.layout.Lock()
	defer w.layout.Unlock()
	w.chunks.close()
}

// noChunks takes the place of a file's index for a path that holds no chunks, such as a folder or the record.
const noChunks = -1

// A dirtySet is the paths that have changed since the last flush began.
type dirtySet struct {
	mu    sync.Mutex
	files map[string]int // by path: the file's index in the manifest, or noChunks
	bytes int64          // how much was written to them
}

func (d *dirtySet) add(path string, file, bytes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.files == nil {
		d.files = map[string]int{}
	}
	d.files[path] = file
	d.bytes += int64(bytes)
}

// take empties the set, and returns what it held.
func (d *dirtySet) take() map[string]int {
	d.mu.Lock()
	defer d.mu.Unlock()
	files := d.files
	d.files, d.bytes = nil, 0
	return files
}

func (d *dirtySet) isEmpty() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.files) == 0
}

func (d *dirtySet) bytesWritten() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.bytes
}
