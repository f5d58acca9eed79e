package frozenfs

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Mapping is a whole file in this process's memory. Unlike write(2), it lets many cores fill one file at once.
type Mapping struct {
	Bytes []byte
	path  string
}

// Map maps a file, which must have the given size.
func Map(path string, size int64, writable bool) (*Mapping, error) {
	flags, protection := os.O_RDONLY, unix.PROT_READ
	if writable {
		flags, protection = os.O_RDWR, unix.PROT_READ|unix.PROT_WRITE
	}
	file, err := os.OpenFile(path, flags|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	bytes, err := unix.Mmap(int(file.Fd()), 0, int(size), protection, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	_ = unix.Madvise(bytes, unix.MADV_DONTFORK) // A child's copy would keep the file system from being frozen.
	return &Mapping{bytes, path}, nil
}

// Allocate takes the memory for some of a writable mapping now, so that it counts as used. The offset is a multiple of the page size.
func (m *Mapping) Allocate(offset, n int) error {
	err := unix.Madvise(m.Bytes[offset:][:n], unix.MADV_POPULATE_WRITE)
	if !errors.Is(err, unix.EINVAL) {
		return err
	}
	// Before Linux 5.14 only one core at a time can do this.
	file, err := os.OpenFile(m.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for err = unix.EINTR; err == unix.EINTR; {
		err = unix.Fallocate(int(file.Fd()), 0, int64(offset), int64(n))
	}
	return err
}

// Seal makes the mapping read-only for good. It may be read meanwhile.
func (m *Mapping) Seal() error {
	file, err := os.Open(m.path)
	if err != nil {
		return err
	}
	defer file.Close()
	// After mprotect the file would still count as open for writing.
	_, err = unix.MmapPtr(int(file.Fd()), 0, unsafe.Pointer(&m.Bytes[0]), uintptr(len(m.Bytes)), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED)
	return err
}

// Close unmaps the file. Nobody may use Bytes afterwards. The mapping may be nil.
func (m *Mapping) Close() {
	if m != nil {
		_ = unix.Munmap(m.Bytes)
	}
}
