// Package mapped reads large files through memory mappings.
//
// A read of cached pages costs the kernel more than the copying does: it looks each page up, and moves it to another list under
// a lock that all cores share. A mapping does neither, but removing one interrupts every core that the process runs on. So it
// pays only if it serves several megabytes.
package mapped

import (
	"fmt"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	minReadBytes = 64 << 10
	// A mapping is replaced once it has served this much, because the pages that it has served count as the process's memory.
	maxServedBytes = 16 << 20
	// maxAge bounds how long a mapping keeps a file that has been deleted or replaced.
	maxAge = 100 * time.Millisecond
)

// A Reader keeps a mapping of the file that it read last. The zero value is ready, and is safe for concurrent use.
//
// For up to maxAge after a file is replaced, it may give the old file's bytes. So it suits only those who check what they read.
type Reader struct {
	mu      sync.Mutex
	current *mapping
}

type mapping struct {
	path   string
	bytes  []byte
	served int
	users  int // the reads in progress, and one more while it is current
}

// Read fills p from an offset in the file at path, which it opens with open and which has this size. It returns false if
// it failed or a mapping would not pay. The caller should then read in the usual way.
func (r *Reader) Read(p []byte, path string, size, offset int64, open func(string) (*os.File, error)) bool {
	if len(p) < minReadBytes || size < 2*maxServedBytes {
		return false
	}
	m := r.acquire(path, size, len(p), open)
	if m == nil {
		return false
	}
	defer r.release(m)
	return CatchFault(func() { copy(p, m.bytes[offset:]) }) == nil
}

func (r *Reader) acquire(path string, size int64, n int, open func(string) (*os.File, error)) *mapping {
	r.mu.Lock()
	if m := r.current; m != nil && m.path == path && m.served < maxServedBytes {
		m.served, m.users = m.served+n, m.users+1
		r.mu.Unlock()
		return m
	}
	old, m := r.current, newMapping(path, size, open)
	if r.current = m; m != nil {
		m.served, m.users = n, 2
		time.AfterFunc(maxAge, func() { r.expire(m) })
	}
	r.mu.Unlock()
	r.release(old)
	return m
}

func newMapping(path string, size int64, open func(string) (*os.File, error)) *mapping {
	f, err := open(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	// The rest of a last page reads as zeros, and would hide that the file has been cut short.
	if info, err := f.Stat(); err != nil || info.Size() < size {
		return nil
	}
	bytes, err := unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil
	}
	_ = unix.Madvise(bytes, unix.MADV_SEQUENTIAL)
	return &mapping{path: path, bytes: bytes}
}

func (r *Reader) expire(m *mapping) {
	r.mu.Lock()
	wasCurrent := r.current == m
	if wasCurrent {
		r.current = nil
	}
	r.mu.Unlock()
	if wasCurrent {
		r.release(m)
	}
}

func (r *Reader) release(m *mapping) {
	if m == nil {
		return
	}
	r.mu.Lock()
	m.users--
	unused := m.users == 0
	r.mu.Unlock()
	if unused {
		_ = unix.Munmap(m.bytes)
	}
}

// CatchFault turns a memory fault into an error. Using a mapping raises one if the file is cut short, or its disk fails or is full.
func CatchFault(use func()) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("%w: %v", unix.EIO, fault)
		}
	}()
	use()
	return nil
}
