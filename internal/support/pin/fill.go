package pin

import (
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// ErrSealed means that a file cannot be written through its pin.
var ErrSealed = errors.New("the file is not being filled")

const (
	// Memory is taken in regions. Each request for huge pages waits for every core to run a job of the kernel's, which takes longer
	// than clearing one page.
	regionBytes = 16 * hugePageBytes
	// allocators take the regions ahead of the writers.
	allocators = 2
)

// filling is what a pin has while its owner writes the file.
type filling struct {
	active atomic.Bool

	mu     sync.RWMutex // shared while the file is written
	writer *os.File
	// On a tmpfs the file is written through a mapping, which many cores can do at once.
	mapped []byte
	huge   []sync.Once // for each region
}

// OpenToFill is Open for a file that the caller is about to write, with Write or Fill. It cannot be run until Seal.
func OpenToFill(path string, size int64) (*File, error) {
	f, err := Open(path, size)
	if err != nil {
		return nil, err
	}
	if err := f.startFilling(); err != nil {
		f.Leave()
		return nil, err
	}
	return f, nil
}

func (f *File) startFilling() error {
	writer, err := os.OpenFile(descriptorPath(f.reader), os.O_RDWR|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	w := &f.filling
	if !hasOneName(writer) {
		err = errors.New("the file has other names, by which it may be run")
	} else if f.inMemory {
		w.mapped, err = mapAligned(writer, int64(len(f.bytes)), unix.PROT_READ|unix.PROT_WRITE)
		w.huge = make([]sync.Once, (len(f.bytes)+regionBytes-1)/regionBytes)
	} else {
		err = f.watch.ignoreWrites(f.reader, true)
	}
	if err != nil {
		return errors.Join(err, writer.Close())
	}
	w.writer = writer
	w.active.Store(true)
	for first := range min(allocators, len(w.huge)) {
		go func() {
			for region := first; region < len(w.huge) && !f.closed.Load(); region += allocators {
				_ = f.Fill(int64(region)*regionBytes, 1, func([]byte) {})
			}
		}()
	}
	return nil
}

// IsFilling is true from OpenToFill until Seal.
func (f *File) IsFilling() bool { return f.filling.active.Load() }

// InMemory reports whether the file is on a tmpfs, so that it can take Fill, and its writes need no turns.
func (f *File) InMemory() bool { return f.inMemory }

// Fill lets put write n bytes of a file on a tmpfs where they lie. Put is called within Guard.
func (f *File) Fill(offset int64, n int, put func(place []byte)) error {
	w := &f.filling
	w.mu.RLock()
	defer w.mu.RUnlock()
	if w.mapped == nil {
		return ErrSealed
	}
	for region := int(offset / regionBytes); int64(region)*regionBytes < offset+int64(n); region++ {
		w.huge[region].Do(func() { makeHuge(w.mapped[region*regionBytes : min((region+1)*regionBytes, len(w.mapped))]) })
	}
	return Guard(func() { put(w.mapped[offset:][:n:n]) })
}

// makeHuge gives part of a tmpfs huge pages, whatever its mount options are. Each needs one small page to start from, and Linux 6.1.
// Where that fails, small pages come by faults.
func makeHuge(region []byte) {
	region = region[:len(region)/hugePageBytes*hugePageBytes]
	for page := range slices.Chunk(region, hugePageBytes) {
		_ = unix.Madvise(page[:1], unix.MADV_POPULATE_WRITE)
	}
	_ = unix.Madvise(region, unix.MADV_COLLAPSE)
}

// Write writes p at an offset.
func (f *File) Write(p []byte, offset int64) error {
	if f.Fill(offset, len(p), func(place []byte) { copy(place, p) }) == nil {
		return nil
	}
	w := &f.filling
	w.mu.RLock()
	defer w.mu.RUnlock()
	if w.writer == nil {
		return ErrSealed
	}
	// A truncation looks like one of these writes to the watch, and this one might give the file its length back.
	if size, _ := f.sizes(); size != int64(len(f.bytes)) {
		f.watch.version.Add(1)
	}
	_, err := w.writer.WriteAt(p, offset)
	return err
}

// sizes returns the file's length and the room that it takes, or zeros.
func (f *File) sizes() (length, allocated int64) {
	var stat unix.Stat_t
	_ = unix.Fstat(int(f.reader.Fd()), &stat)
	return stat.Size, stat.Blocks * 512
}

// Seal ends the filling, once the writes in progress have ended. It does nothing to any other file.
func (f *File) Seal() {
	w := &f.filling
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.writer == nil {
		return
	}
	if f.inMemory { // Writes through a mapping may have left the file's time as it was.
		now := unix.Timespec{Nsec: unix.UTIME_NOW}
		_ = unix.UtimesNanoAt(unix.AT_FDCWD, descriptorPath(w.writer), []unix.Timespec{now, now}, 0)
	}
	unmap(w.mapped)
	err := f.watch.ignoreWrites(f.reader, false)
	if length, allocated := f.sizes(); err != nil || length != int64(len(f.bytes)) || allocated < length {
		f.watch.version.Add(1)
	}
	f.watch.closeOwn(w.writer)
	w.writer, w.mapped = nil, nil
	w.active.Store(false)
}
