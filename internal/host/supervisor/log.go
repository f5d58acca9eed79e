package supervisor

import (
	"bytes"
	"cmp"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

const (
	// MaxLogBytes is the size at which a service's log is rotated. One older file is kept.
	MaxLogBytes = 4 << 20
	olderSuffix = ".1"
	gapNote     = "\nfleetwave: some lines are missing here, because the host no longer has them\n"
	// Once a write has taken logHangsAfter, output is dropped until that write ends.
	logHangsAfter = 2 * time.Second
)

// A logFile takes the output of all of a service's programs. It drops what it cannot write: a disk that is full or hangs
// must not stop a program that would otherwise serve.
type logFile struct {
	path string
	// reopen is set when the folder has been replaced.
	reopen atomic.Bool

	// inBackground begins a write. It may be replaced before the first.
	inBackground func(func())

	mu sync.Mutex
	// idle is closed when the last write has ended. The fields below belong to that write until then.
	idle  chan struct{}
	file  *os.File
	times *logTimes
	size  int64
}

func openLog(dir string) *logFile {
	return &logFile{path: filepath.Join(dir, logName), inBackground: func(write func()) { go write() }}
}

func (l *logFile) Write(text []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hangs() {
		return len(text), nil
	}
	idle, own := make(chan struct{}), bytes.Clone(text)
	l.idle = idle
	l.inBackground(func() {
		defer close(idle)
		l.write(own)
	})
	select {
	case <-idle:
	case <-time.After(logHangsAfter):
	}
	return len(text), nil
}

// works reports whether the last write has ended. A process cannot exit while one hangs.
func (l *logFile) works() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.hangs()
}

// hangs reports whether a write is under way that Write has given up waiting for. The caller holds mu.
func (l *logFile) hangs() bool {
	select {
	case <-l.idle:
		return false
	default:
		return l.idle != nil
	}
}

func (l *logFile) write(text []byte) {
	if l.reopen.Swap(false) && l.file != nil {
		l.file.Close()
		l.file = nil
	}
	if l.file != nil && max(l.size, l.times.size) >= MaxLogBytes {
		l.file.Close()
		l.file = nil
		if os.Rename(l.path, l.path+olderSuffix) != nil {
			_ = os.Truncate(l.path, 0)
		} else if os.Rename(l.path+timesSuffix, l.path+olderSuffix+timesSuffix) != nil {
			_ = os.Remove(l.path + olderSuffix + timesSuffix)
		}
	}
	if l.file == nil {
		file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return
		}
		l.file = file
		l.size, _ = file.Seek(0, io.SeekEnd)
		l.times.close()
		l.times = openTimes(l.path, l.size == 0)
	}
	l.times.mark(l.file, clock.Wall())
	written, _ := l.file.Write(text)
	l.size += int64(written)
}

// ReadLog returns the end of the log in a supervisor's folder, whether or not the supervisor is running.
func ReadLog(dir string, maxBytes int64) ([]byte, error) {
	log, err := ReadLogAfter(dir, nil, maxBytes)
	return log.GetText(), err
}

// ReadLogAfter is like ReadLog, but goes back no further than a position that an earlier call returned. If that has been
// rotated away, the text begins with a note.
func ReadLogAfter(dir string, after *api.LogPosition, maxBytes int64) (*api.ProgramLog, error) {
	log := &api.ProgramLog{}
	for _, name := range []string{logName, logName + olderSuffix} {
		text, end, err := readEnd(filepath.Join(dir, name), after, maxBytes-int64(len(log.Text)))
		switch {
		case os.IsNotExist(err):
			continue
		case err != nil:
			return nil, err
		case end.File == log.End.GetFile():
			return log, nil // The file that was just read has been rotated meanwhile.
		}
		log.Text, log.End = append(text, log.Text...), cmp.Or(log.End, end)
		if end.File == after.GetFile() {
			return log, nil
		}
	}
	if after != nil && len(log.Text) > 0 {
		log.Text = append([]byte(gapNote), log.Text...)
	}
	return log, nil
}

func readEnd(path string, after *api.LogPosition, maxBytes int64) (text []byte, end *api.LogPosition, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, nil, err
	}
	end = &api.LogPosition{File: info.Sys().(*syscall.Stat_t).Ino, Offset: info.Size()}
	start := max(end.Offset-maxBytes, 0)
	if after.GetFile() == end.File && after.Offset <= end.Offset {
		start = max(start, after.Offset)
	}
	text, err = io.ReadAll(io.NewSectionReader(file, start, end.Offset-start))
	return text, end, err
}
