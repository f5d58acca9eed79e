package frozenfs

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// A Watch notices when anybody opens or writes to some files. Until a file system is frozen, root can reach it through its maker's descriptors.
// Writes through a Mapping that was made earlier do not count.
type Watch struct {
	fd int // negative if nothing is being watched
}

// NewWatch never fails. If the kernel has no watches left, everything counts as touched.
func NewWatch(paths []string) *Watch {
	fd, _ := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	w := &Watch{fd}
	for _, path := range paths {
		if _, err := unix.InotifyAddWatch(w.fd, path, unix.IN_OPEN|unix.IN_MODIFY|unix.IN_ATTRIB|unix.IN_MOVE_SELF); err != nil {
			w.Close()
		}
	}
	return w
}

// Seen reports whether any file has been touched in any way since the last call, and whether one has been written to.
func (w *Watch) Seen() (touched, written bool) {
	var event [unix.SizeofInotifyEvent]byte
	for {
		if _, err := unix.Read(w.fd, event[:]); err == unix.EAGAIN {
			return touched, written
		} else if err != nil {
			return true, true
		}
		touched, written = true, written || binary.NativeEndian.Uint32(event[4:])&(unix.IN_MODIFY|unix.IN_Q_OVERFLOW) != 0
	}
}

// Close may be called again, and on nil.
func (w *Watch) Close() {
	if w != nil && w.fd >= 0 {
		go unix.Close(w.fd) // That takes the kernel many milliseconds.
		w.fd = -1
	}
}
