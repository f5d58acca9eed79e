package cache

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// syncHangsAfter is how long the sync of one folder may take on a disk that works.
	syncHangsAfter = 5 * time.Second
)

var errNotLaidOut = errors.New("the build's files are not all in place")

// A layout is how one form of a build lies on the disk: a tree or a link.
type layout interface {
	// layOut creates or repairs everything but the chunks, and calls lost with each range of them that it finds gone.
	layOut(lost func(first, end int)) (changed bool, err error)
	// addAllPaths adds to dirty every path that must be synced for the build to survive a power cut.
	addAllPaths(dirty *dirtySet)
	// seal closes whatever is still open for writing.
	seal()
	// takesManyWrites reports whether writes to a file gain from being made at once.
	takesManyWrites(file int) bool
}

// A writer changes one form of a build and syncs it, and keeps the chunkSet true of it. Only the writer makes it whole.
type writer struct {
	disk   disk
	dir    string // the build's folder
	layout layout
	chunks *chunkSet
	dirty  dirtySet
	// flushFirst, if set, syncs what the build rests on.
	flushFirst func() error
	// mayStayUnsynced is set on a host. What a store calls whole must survive a power cut.
	mayStayUnsynced bool

	queues [64]writeQueue // indexed by file

	flushing  sync.Mutex   // allows one flush at a time; taken before arranging
	arranging sync.RWMutex // shared while a chunk is written; exclusive while files are created, replaced or given up
	laidOut   atomic.Bool  // every entry was in place when last checked; set with arranging held exclusively
}

// layOut creates or repairs the entries, and drops the chunks whose bytes are gone.
func (w *writer) layOut() error {
	w.arranging.Lock()
	defer w.arranging.Unlock()
	return w.layOutLocked()
}

func (w *writer) layOutLocked() error {
	if w.chunks.isClosed() {
		return ErrCollected
	}
	changed, err := w.layout.layOut(w.chunks.drop)
	// The first check counts as a change, because a killed process can leave everything correct and nothing synced.
	if changed || !w.laidOut.Load() {
		w.markAllDirty()
	}
	w.laidOut.Store(err == nil)
	return err
}

func (w *writer) markAllDirty() {
	w.chunks.setSynced(false)
	w.layout.addAllPaths(&w.dirty)
}

// write calls put to store a verified chunk in the given file. If the files are not laid out as they should be, it repairs
// that and tries once more.
func (w *writer) write(i, file int, sum artifact.Checksum, put func() error) error {
	inTurn := func() (artifact.Checksum, error) { return sum, w.inTurn(file, put) }
	err := w.writeOnce(i, inTurn)
	switch {
	case errors.Is(err, errNotLaidOut), errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission),
		errors.Is(err, unix.ELOOP), errors.Is(err, unix.EISDIR), errors.Is(err, unix.ENOTDIR):
		err = w.layOut()
	default:
		return err
	}
	if err != nil {
		return err
	}
	return w.writeOnce(i, inTurn)
}

// inTurn calls put when no other write to the file is in progress, unless the file can take many at once.
func (w *writer) inTurn(file int, put func() error) error {
	if w.layout.takesManyWrites(file) {
		return put()
	}
	return w.queues[file%len(w.queues)].do(put)
}

// writeOnce calls put as the chunk's only writer, unless the chunk is held already, and then counts the chunk as held.
func (w *writer) writeOnce(i int, put func() (artifact.Checksum, error)) error {
	w.arranging.RLock()
	defer w.arranging.RUnlock()
	w.chunks.writing[i].Lock()
	defer w.chunks.writing[i].Unlock()
	switch {
	case w.chunks.isClosed():
		return ErrCollected
	case w.chunks.Has(i):
		return nil
	case !w.laidOut.Load():
		return errNotLaidOut
	}
	sum, err := put()
	if err != nil {
		return err
	}
	w.chunks.add(i, sum)
	return nil
}

// rearrange calls change while no chunk is being written.
func (w *writer) rearrange(change func() error) error {
	w.arranging.Lock()
	defer w.arranging.Unlock()
	if w.chunks.isClosed() {
		return ErrCollected
	}
	defer w.markAllDirty()
	return change()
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

// syncFound is syncIfDue for a build that an earlier process left. A host must be able to run that even if its disk has become
// read-only or hangs, and loses nothing by it: after a power cut the chunks are hashed again.
func (w *writer) syncFound() {
	if !w.mayStayUnsynced || !w.awaitsOnlySync() || w.diskSyncs() {
		_ = w.syncIfDue()
		return
	}
	w.chunks.setSynced(true)
}

// diskSyncs reports whether the disk is neither read-only nor hanging.
func (w *writer) diskSyncs() bool {
	done := make(chan error, 1)
	go func() { done <- w.disk.sync(w.dir) }()
	select {
	case err := <-done:
		return !errors.Is(err, unix.EROFS)
	case <-time.After(syncHangsAfter):
		return false
	}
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
	w.arranging.Lock()
	defer w.arranging.Unlock()
	if !w.awaitsOnlySync() {
		return false
	}
	w.layout.seal()
	synced := w.dirty.isEmpty()
	w.chunks.setSynced(synced)
	return !synced
}

// flushNow syncs all that has been written, whether or not chunks are missing.
func (w *writer) flushNow() error {
	w.flushing.Lock()
	defer w.flushing.Unlock()
	return w.flush()
}

// flush syncs every dirty path. The caller holds flushing.
func (w *writer) flush() error {
	if w.flushFirst != nil {
		if err := w.flushFirst(); err != nil {
			w.syncFailed(w.dir, noChunks)
			return err
		}
	}
	dirty := w.dirty.take()
	if len(dirty) >= syncAllFrom && w.disk.canSyncAll(w.dir) {
		return w.flushAll(dirty)
	}
	var group errgroup.Group
	group.SetLimit(maxSyncs)
	for _, path := range slices.Sorted(maps.Keys(dirty)) {
		group.Go(func() error {
			err := w.disk.sync(path)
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
	err := w.disk.syncAll(w.dir)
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
	w.arranging.Lock() // A chunk that is being written now may be among those lost.
	defer w.arranging.Unlock()
	w.dirty.add(path, file, 0)
	w.laidOut.Store(false)
	switch m := w.chunks.manifest; file {
	case noChunks:
		w.chunks.drop(0, min(1, m.NumChunks()))
	case allChunks:
		w.chunks.drop(0, m.NumChunks())
	default:
		w.chunks.drop(m.ChunksOf(file))
	}
}

// close waits for the writes in progress and refuses all later ones, so that the build's folder can be removed.
func (w *writer) close() {
	w.arranging.Lock()
	defer w.arranging.Unlock()
	w.chunks.close()
}

// These take the place of a file's index.
const (
	noChunks  = -1 // a path that holds no chunks, such as a folder or the record
	allChunks = -2 // a link's file
)

// A dirtySet is the paths that have changed since the last flush began.
type dirtySet struct {
	mu    sync.Mutex
	files map[string]int // by path: the file's index in the manifest, noChunks or allChunks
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
