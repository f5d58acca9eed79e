package pin

import (
	"encoding/binary"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A write through a mapping causes no event and moves no time. But whoever has opened a file for writing either still has it,
// which a lease shows, or has closed it. Only a truncation by name needs no opening.
const (
	closings = unix.IN_CLOSE_WRITE
	writes   = unix.IN_MODIFY
)

// A watch counts the changes to one file. Pins of the same file share it.
type watch struct {
	version atomic.Uint64

	// events.mu guards the rest.
	id       int
	pins     int
	ownClose bool // the next closing is taken to be that of the pin's own writer
}

// events is the process's one inotify instance, since a user may have only a few.
var events struct {
	mu      sync.Mutex
	fd      int
	watches map[int]*watch // nil until fd is open
}

func descriptorPath(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

func newWatch(file *os.File) (*watch, error) {
	events.mu.Lock()
	defer events.mu.Unlock()
	if events.watches == nil {
		fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
		if err != nil {
			return nil, fmt.Errorf("starting inotify: %w", err)
		}
		events.fd, events.watches = fd, map[int]*watch{}
	}
	id, err := unix.InotifyAddWatch(events.fd, descriptorPath(file), closings|writes)
	if err != nil {
		return nil, fmt.Errorf("adding a watch: %w", err)
	}
	if events.watches[id] == nil {
		events.watches[id] = &watch{id: id}
		events.watches[id].version.Store(1)
	}
	events.watches[id].pins++
	return events.watches[id], nil
}

// ignoreWrites is for the time in which the pin itself calls write(2).
func (w *watch) ignoreWrites(file *os.File, ignore bool) error {
	mask := uint32(closings | writes)
	if ignore {
		mask = closings
	}
	_, err := unix.InotifyAddWatch(events.fd, descriptorPath(file), mask)
	return err
}

// closeOwn closes the pin's own writer, which is no change. The kernel merges like events that are unread, so they are read just before and after.
func (w *watch) closeOwn(writer *os.File) {
	events.mu.Lock()
	readEventsLocked()
	w.ownClose = true
	events.mu.Unlock()
	writer.Close()
	readEvents()
}

func (w *watch) close() {
	if w == nil {
		return
	}
	events.mu.Lock()
	defer events.mu.Unlock()
	if w.pins--; w.pins == 0 {
		delete(events.watches, w.id)
		_, _ = unix.InotifyRmWatch(events.fd, uint32(w.id))
	}
}

// readEvents brings every version up to date.
func readEvents() {
	events.mu.Lock()
	defer events.mu.Unlock()
	readEventsLocked()
}

func readEventsLocked() {
	var event [unix.SizeofInotifyEvent]byte // The events of a file have no name.
	for {
		_, err := unix.Read(events.fd, event[:])
		id, mask := int32(binary.NativeEndian.Uint32(event[:])), binary.NativeEndian.Uint32(event[4:])
		switch w := events.watches[int(id)]; {
		case err == unix.EAGAIN:
			return
		case err != nil || mask&unix.IN_Q_OVERFLOW != 0:
			for _, w := range events.watches {
				w.version.Add(1)
				w.ownClose = false
			}
			if err != nil {
				return
			}
		case w == nil:
		case mask == closings && w.ownClose:
			w.ownClose = false
		default:
			w.version.Add(1)
		}
	}
}
