// Package mapped looks at files through memory mappings. Unlike a read, that copies nothing and does not mark the pages as
// recently used, which takes a lock that all cores share.
package mapped

import (
	"fmt"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// View maps part of a file into memory and passes it to look. The offset must be a multiple of the page size. Unmapping
// interrupts every core that the process runs on, so a view should be of several megabytes.
func View(f *os.File, offset int64, n int, look func([]byte)) error {
	bytes, err := unix.Mmap(int(f.Fd()), offset, n, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	defer unix.Munmap(bytes)
	_ = unix.Madvise(bytes, unix.MADV_SEQUENTIAL)
	return CatchFault(func() { look(bytes) })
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
