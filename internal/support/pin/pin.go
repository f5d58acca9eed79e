// Package pin holds a file's pages in memory, and tells whether anybody else has written to the file. So bytes that were checked
// in those pages need not be checked again: the kernel cannot replace them from a disk or from swap, and no writer goes unnoticed.
//
// A pin is only a mapping, a lock and a watch. It hinders nobody, and ends with its process. It takes CAP_IPC_LOCK, or a large
// RLIMIT_MEMLOCK. journal/pinned-builds.md compares it with a read-only file system.
package pin

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	lockOnFault   = 1 // MLOCK_ONFAULT
)

// On other file systems a file can change with no notice: on another machine, or in a layer beneath.
var localSystems = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC}

// A File is a pinned file. It is safe for concurrent use.
type File struct {
	path     string
	reader   *os.File
	identity os.FileInfo
	inMemory bool   // it is on a tmpfs
	bytes    []byte // read-only; each page is locked from the moment that it is first read
	watch    *watch

	users  atomic.Int64 // the owner, and those who have entered
	closed atomic.Bool

	leasing sync.Mutex
	filling filling
}

// Open pins a file of the given size. It reads nothing yet.
func Open(path string, size int64) (*File, error) {
	reader, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	f := &File{path: path, reader: reader}
	f.users.Store(1)
	if err := f.pin(size); err != nil {
		f.Leave()
		return nil, fmt.Errorf("pinning %s: %w", path, err)
	}
	return f, nil
}

func (f *File) pin(size int64) (err error) {
	var system unix.Statfs_t
	if f.identity, err = f.reader.Stat(); err != nil {
		return err
	}
	if !f.identity.Mode().IsRegular() || f.identity.Size() != size {
		return fmt.Errorf("it is not a file of %d bytes", size)
	}
	if unix.Fstatfs(int(f.reader.Fd()), &system) != nil || !slices.Contains(localSystems, uint32(system.Type)) {
		return errors.New("its file system is not ext4, XFS, Btrfs or tmpfs")
	}
	f.inMemory = uint32(system.Type) == unix.TMPFS_MAGIC
	if f.bytes, err = mapAligned(f.reader, size, unix.PROT_READ); err != nil {
		return err
	}
	if err := lock(f.bytes); err != nil {
		return err
	}
	f.watch, err = newWatch(f.reader)
	return err
}

func lock(b []byte) error {
	if _, _, errno := unix.Syscall(unix.SYS_MLOCK2, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), lockOnFault); errno != 0 {
		return fmt.Errorf("locking memory, which takes CAP_IPC_LOCK: %w", errno)
	}
	return nil
}

// Try returns an error unless this process may lock so many bytes. It takes no memory.
func Try(bytes int) error {
	b, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE)
	if err != nil {
		return err
	}
	defer unix.Munmap(b)
	return lock(b)
}

// mapAligned maps a file at an address that allows huge pages.
func mapAligned(file *os.File, size int64, protection int) ([]byte, error) {
	page := uintptr(os.Getpagesize())
	length := (uintptr(size) + page - 1) / page * page
	area, err := unix.MmapPtr(-1, 0, nil, length+hugePageBytes, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE)
	if err != nil {
		return nil, err
	}
	before := -uintptr(area) % hugePageBytes
	start, err := unix.MmapPtr(int(file.Fd()), 0, unsafe.Add(area, before), length, protection, unix.MAP_SHARED|unix.MAP_FIXED)
	if err != nil {
		return nil, errors.Join(err, unix.MunmapPtr(area, length+hugePageBytes))
	}
	_ = unix.MunmapPtr(area, before)
	_ = unix.MunmapPtr(unsafe.Add(start, length), hugePageBytes-before)
	b := unsafe.Slice((*byte)(start), size)
	_ = unix.Madvise(b, unix.MADV_DONTFORK) // A child's copy would keep the file open.
	_ = unix.Madvise(b, unix.MADV_DONTDUMP)
	return b, nil
}

func unmap(b []byte) {
	if b != nil {
		_ = unix.MunmapPtr(unsafe.Pointer(&b[0]), uintptr(len(b)))
	}
}

// Enter keeps the file mapped until Leave is called. It returns false if the file is nil or closed.
func (f *File) Enter() bool {
	if f == nil || f.closed.Load() {
		return false
	}
	for users := f.users.Load(); users > 0; users = f.users.Load() {
		if f.users.CompareAndSwap(users, users+1) {
			return true
		}
	}
	return false
}

// Leave follows Enter.
func (f *File) Leave() {
	if f.users.Add(-1) == 0 {
		unmap(f.bytes)
		f.watch.close()
		f.reader.Close()
	}
}

// Close lets the kernel have the pages back. It does not wait for a write that hangs, as Seal does. It may be called again.
func (f *File) Close() {
	if f.closed.Swap(true) {
		return
	}
	_ = unix.Munlock(f.bytes)
	go func() {
		f.Seal()
		f.Leave()
	}()
}

// IsClosed is true of nil too.
func (f *File) IsClosed() bool { return f == nil || f.closed.Load() }

// View returns some of the pinned pages. The caller has entered, and reads them only within Guard.
func (f *File) View(offset int64, n int) []byte { return f.bytes[offset:][:n:n] }

// Load is View for pages that may not have been read yet. It maps them in one step, which is cheaper than a fault for each.
func (f *File) Load(offset int64, n int) []byte {
	if !f.inMemory { // There one fault maps a huge page, and none waits for a disk.
		first := offset - offset%int64(os.Getpagesize())
		_ = unix.Madvise(f.bytes[first:offset+int64(n)], unix.MADV_POPULATE_READ)
	}
	return f.View(offset, n)
}

// Guard calls use, and makes an error of a memory fault. A mapping raises one if its file has been truncated, its disk fails, or its
// memory file system can get no more pages.
func Guard(use func()) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch fault := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = fmt.Errorf("%w: %v", unix.EIO, fault)
		default:
			panic(fault)
		}
	}()
	use()
	return nil
}

// A Version stands for a file's contents, apart from what is written through its own pin. It is never zero.
type Version uint64

// Version returns the present version, or an earlier one. Take it before reading the pages, and compare it with that of Settled later.
func (f *File) Version() Version { return Version(f.watch.version.Load()) }

// IsAtPath reports whether the path by which the file was opened still leads to it.
func (f *File) IsAtPath() bool {
	info, err := os.Lstat(f.path)
	return err == nil && os.SameFile(info, f.identity)
}

// Settled returns the present version, or zero unless the file is still pinned, is at its path, and is open for writing nowhere.
// The caller has entered.
func (f *File) Settled() Version {
	// The order matters. A writer that has gone by the time of the lease has left its event by then.
	if f.IsFilling() || !f.hasNoWriter() {
		return 0
	}
	readEvents()
	if !f.IsAtPath() || f.closed.Load() {
		return 0
	}
	return f.Version()
}

// hasNoWriter takes a read lease for a moment, which Linux refuses while a file is open or mapped for writing.
func (f *File) hasNoWriter() bool {
	f.leasing.Lock()
	defer f.leasing.Unlock()
	// A child that is being started has copies of this process's files until its exec.
	const tries, pause = 5, 2 * time.Millisecond
	for range tries {
		if err := tryLease(f.reader, unix.F_RDLCK); err != unix.EAGAIN {
			return err == nil
		}
		time.Sleep(pause)
	}
	return false
}

func tryLease(file *os.File, kind int) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, kind)
	if err == nil {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return err
}

// IsUnused reports whether a file has one name, and no process has it open, has it mapped or runs from it.
func IsUnused(path string) bool {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	return hasOneName(file) && tryLease(file, unix.F_WRLCK) == nil
}

func hasOneName(file *os.File) bool {
	var stat unix.Stat_t
	return unix.Fstat(int(file.Fd()), &stat) == nil && stat.Nlink == 1
}
