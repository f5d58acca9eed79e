package cache

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/frozenfs"
	"github.com/fleetwave/fleetwave/internal/support/proc"
)

// A volume has one build's files in a memory file system of their own. It is filled once, and then frozen. It may be run with no
// second reading, because:
//
//  1. A chunk has one writer at a time, and none while it is held or once the volume is freezing.
//  2. A chunk is proven only by hashing the volume's own bytes, after the last write to them.
//  3. It is run only if it is frozen, every chunk is proven, and nothing shows that it has been writable since.
//
// A frozen volume cannot be mended. It is thrown away, and made again from the disk.
type volume struct {
	*chunkSet
	tree   *tree
	fs     *frozenfs.FS
	mapped []*frozenfs.Mapping // by file; nil for one that shares its chunk with others

	users atomic.Int64 // the owner, and the calls that are using mapped or the tree's paths

	mu       sync.Mutex
	written  sync.Cond // follows the end of a write
	writing  []bool
	proven   []bool
	freezing bool

	checking sync.Mutex      // held by check and allocate
	versions []entryTimes    // as they were at the freeze; nil until then
	watch    *frozenfs.Watch // on the mapped files, until then
	doubted  atomic.Bool     // a program has failed, so it is all to be hashed again
}

var (
	errNotWritable = errors.New("the build's files in memory have been frozen or freed")
	errThawed      = errors.New("the build's files in memory may have been writable")
)

// newVolume returns an assembly in a new volume, or in one that an earlier process has frozen.
func (c *Copy) newVolume(from frozenfs.Handle) (*assembly, error) {
	open := frozenfs.New
	if from != "" {
		open = func() (*frozenfs.FS, error) { return frozenfs.Adopt(from) }
	}
	fs, err := open()
	if err != nil {
		return nil, err
	}
	m := c.manifest
	v := &volume{
		chunkSet: c.newChunkSet(), tree: &tree{manifest: m, rootAt: fs.Dir(), workers: c.cache.workers}, fs: fs,
		mapped: make([]*frozenfs.Mapping, len(m.Files)), writing: make([]bool, m.NumChunks()), proven: make([]bool, m.NumChunks()),
		freezing: from != "",
	}
	v.written.L = &v.mu
	v.users.Store(1)
	if err := v.mapFiles(); err != nil {
		v.leave()
		return nil, err
	}
	a := &assembly{chunkSet: v.chunkSet, tree: v.tree, volume: v, writer: writer{layout: v, chunks: v.chunkSet}}
	return a, a.writer.layOut()
}

// A volume is laid out for good when it is made, and has nothing to sync.
func (v *volume) layOut(func(first, end int)) (changed bool, err error) { return false, nil }
func (v *volume) addAllPaths(*dirtySet)                                 {}

func (v *volume) mapFiles() (err error) {
	var paths []string
	for i, f := range v.manifest.Files {
		path := v.tree.path(i)
		if !v.freezing {
			err = v.tree.putEntry(path, f)
		} else if !entryMatches(path, f) {
			err = errThawed
		}
		if err == nil && f.Size >= int64(v.manifest.ChunkBytes()) {
			v.mapped[i], err = frozenfs.Map(path, f.Size, !v.freezing)
			paths = append(paths, path)
		}
		if err != nil {
			return err
		}
	}
	if v.freezing {
		v.versions = v.times()
	} else {
		v.watch = frozenfs.NewWatch(paths)
	}
	return nil
}

// allocate takes the volume's memory, if the host has it.
func (v *volume) allocate(d *Cache) error {
	if !v.enter() {
		return nil
	}
	defer v.leave()
	v.checking.Lock()
	defer v.checking.Unlock()
	if v.versions != nil {
		return nil
	}
	return d.allocate(func(r room, rest int64) bool { return r.has(min(rest, v.missingBytes())) && !v.isClosed() }, v.mapped...)
}

// enter keeps the volume from being freed until leave is called. It returns false if it is too late.
func (v *volume) enter() bool {
	for users := v.users.Load(); users > 0; users = v.users.Load() {
		if v.users.CompareAndSwap(users, users+1) {
			return true
		}
	}
	return false
}

func (v *volume) leave() {
	if v.users.Add(-1) > 0 {
		return
	}
	for _, m := range v.mapped {
		m.Close()
	}
	v.watch.Close()
	v.fs.Close()
}

// view returns part of the build's stream, or nil unless that lies in one mapped file. The caller has entered.
func (v *volume) view(offset int64, n int) []byte {
	if n == 0 {
		return nil
	}
	first, _ := v.manifest.ChunksIn(offset, 1)
	file := v.manifest.ChunkStart(first).File
	m, at := v.mapped[file], offset-v.manifest.FileOffset(file)
	if m == nil || at+int64(n) > int64(len(m.Bytes)) {
		return nil
	}
	return m.Bytes[at:][:n:n]
}

func (v *volume) viewChunk(i int) []byte {
	return v.view(v.manifest.ChunkOffset(i), v.manifest.ChunkLen(i))
}

func (v *volume) read(p []byte, offset int64) error {
	if !v.enter() {
		return ErrMissing
	}
	defer v.leave()
	if bytes := v.view(offset, len(p)); bytes != nil {
		return onMapping(func() { copy(p, bytes) })
	}
	return v.tree.read(p, offset)
}

// write lets put fill chunk i, as its only writer. It does nothing if the chunk is held. Put returns the chunk's checksum, and whether it has
// hashed the chunk where it lies. The caller has entered.
func (v *volume) write(i int, put func() (sum artifact.Checksum, proven bool, err error)) (wrote bool, err error) {
	v.mu.Lock()
	for v.writing[i] {
		v.written.Wait()
	}
	if held := v.Has(i); held || v.freezing || v.isClosed() {
		v.mu.Unlock()
		if held {
			return false, nil
		}
		return false, errNotWritable
	}
	v.writing[i] = true
	v.mu.Unlock()

	sum, proven, err := put()

	v.mu.Lock()
	defer v.mu.Unlock()
	v.writing[i], v.proven[i] = false, proven && err == nil
	if err == nil {
		v.add(i, sum)
	}
	v.written.Broadcast()
	return err == nil, err
}

// copyIn writes a chunk that was made elsewhere. It is hashed after the freeze.
func (v *volume) copyIn(i int, plain []byte, sum artifact.Checksum) error {
	if !v.enter() {
		return errNotWritable
	}
	defer v.leave()
	_, err := v.write(i, func() (_ artifact.Checksum, _ bool, err error) {
		if place := v.viewChunk(i); place != nil {
			err = onMapping(func() { copy(place, plain) })
		} else {
			err = v.tree.writeChunk(i, plain, new(dirtySet))
		}
		return sum, false, err
	})
	return err
}

// check returns nil only if the volume may be run. It freezes it first if need be, and hashes what is not proven. With all set,
// nothing counts as proven.
func (v *volume) check(ctx context.Context, all bool) error {
	if !v.enter() {
		return ErrCollected
	}
	defer v.leave()
	v.checking.Lock()
	defer v.checking.Unlock()
	if v.versions == nil {
		if err := v.freeze(); err != nil {
			return err
		}
	}
	if all {
		clear(v.proven) // No writer is left to use it.
	}
	var unproven []int
	for i, proven := range v.proven {
		if !proven {
			unproven = append(unproven, i)
		}
	}
	err := v.hash(ctx, unproven, v.tree.workers, func(i int, plain []byte) {
		if v.proven[i] = true; !v.Has(i) {
			v.add(i, artifact.Sum(plain))
		}
	})
	if !v.fs.IsFrozen() || !slices.Equal(v.times(), v.versions) {
		v.close()
		return errThawed
	}
	if err == nil && (v.missingBytes() > 0 || slices.Contains(v.proven, false)) {
		return ErrMissing
	}
	return err
}

// freeze does nothing but fail if a chunk is missing. The caller holds checking.
func (v *volume) freeze() (err error) {
	v.mu.Lock()
	ready := !v.freezing && v.missingBytes() == 0 // So nobody is writing.
	v.freezing = v.freezing || ready
	v.mu.Unlock()
	if !ready {
		return ErrMissing
	}
	defer v.watch.Close()
	touched, _ := v.watch.Seen()
	now := clock.Wall()
	for i, f := range v.manifest.Files {
		if m := v.mapped[i]; m != nil {
			err = errors.Join(err, m.Seal())
		}
		if !entryMatches(v.tree.path(i), f) {
			err = errors.Join(err, errThawed)
		} else if hasContents(f) {
			err = errors.Join(err, os.Chtimes(v.tree.path(i), time.Unix(1, 0), now)) // Any use of a writable file moves the first.
		}
	}
	if err = errors.Join(err, os.Chtimes(v.tree.root(), now, now), v.fs.Freeze()); err != nil {
		v.close()
		return err
	}
	if _, written := v.watch.Seen(); touched || written {
		clear(v.proven)
	}
	v.versions = v.times()
	return nil
}

// entryTimes change when a file or a folder is used in any way, unless its file system is read-only.
type entryTimes struct{ accessed, changed unix.Timespec }

// times returns those of each entry, and of the root.
func (v *volume) times() []entryTimes {
	of := func(path string) entryTimes {
		var stat unix.Stat_t
		_ = unix.Lstat(path, &stat)
		return entryTimes{stat.Atim, stat.Ctim}
	}
	times := make([]entryTimes, len(v.manifest.Files))
	_ = v.tree.eachEntry(func(artifact.File) bool { return true }, func(i int) error {
		times[i] = of(v.tree.path(i))
		return nil
	})
	return append(times, of(v.tree.root()+"/."))
}

// isSpoilt reports whether the volume lacks a chunk, and can no longer be given it.
func (v *volume) isSpoilt() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.freezing && v.missingBytes() > 0
}

// hashAgain drops the chunks of a frozen volume that have changed. It takes one core, and keeps nobody waiting.
func (v *volume) hashAgain(ctx context.Context) {
	if v.check(ctx, false) != nil || !v.enter() {
		return
	}
	defer v.leave()
	all := make([]int, v.manifest.NumChunks())
	for i := range all {
		all[i] = i
	}
	_ = v.hash(ctx, all, 1, func(int, []byte) {})
}

// hash passes those of some chunks that match the manifest to sound, and drops the others. The caller has entered.
func (v *volume) hash(ctx context.Context, chunks []int, workers int, sound func(i int, plain []byte)) error {
	judge := func(i int, plain []byte, matches bool) {
		if matches {
			sound(i, plain)
		} else {
			v.drop(i, i+1)
		}
	}
	var group errgroup.Group
	group.SetLimit(workers)
	for batch := range slices.Chunk(chunks, artifact.HashLanes()) {
		if ctx.Err() != nil || v.isClosed() {
			break
		}
		group.Go(func() error {
			spare := spareChunks.Get().(*[]byte)
			defer spareChunks.Put(spare)
			var mapped []int
			var plains [][]byte
			for _, i := range batch {
				if plain := v.viewChunk(i); plain != nil {
					mapped, plains = append(mapped, i), append(plains, plain)
					continue
				}
				*spare = slices.Grow((*spare)[:0], v.manifest.ChunkLen(i))[:v.manifest.ChunkLen(i)]
				if err := v.tree.read(*spare, v.manifest.ChunkOffset(i)); err != nil {
					return err
				}
				judge(i, *spare, v.manifest.Matches(i, *spare))
			}
			for k, matches := range matchMapped(v.manifest, mapped, plains) {
				judge(mapped[k], plains[k], matches)
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// mayHaveLeftMemory reports whether the kernel could have swapped the volume out. It then counts as being on a disk.
func (v *volume) mayHaveLeftMemory() bool {
	if v.fs.Unswappable {
		return false
	}
	swaps, err := proc.OfHost(procfs.FS.Swaps)
	return len(swaps) > 0 || (err != nil && !errors.Is(err, os.ErrNotExist))
}
