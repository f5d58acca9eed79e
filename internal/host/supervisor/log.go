package supervisor

import (
	"io"
	"os"
	"path/filepath"
	"sync"
)

const (
	// MaxLogBytes is the size at which a service's log is rotated. One older file is kept.
	MaxLogBytes = 4 << 20
	olderSuffix = ".1"
)

// A logFile takes the output of all of a service's programs. It drops what it cannot write: a full disk must not stop
// a program that would otherwise serve.
type logFile struct {
	path string

	mu   sync.Mutex
	file *os.File
	size int64
}

func openLog(dir string) *logFile { return &logFile{path: filepath.Join(dir, logName)} }

func (l *logFile) Write(text []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.file != nil && l.size >= MaxLogBytes {
		l.file.Close()
		l.file = nil
		if os.Rename(l.path, l.path+olderSuffix) != nil {
			_ = os.Truncate(l.path, 0)
		}
	}
	if l.file == nil {
		file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return len(text), nil
		}
		l.file = file
		l.size, _ = file.Seek(0, io.SeekEnd)
	}
	written, _ := l.file.Write(text)
	l.size += int64(written)
	return len(text), nil
}

// ReadLog returns the end of the log in a supervisor's folder, whether or not the supervisor is running.
func ReadLog(dir string, maxBytes int64) ([]byte, error) {
	var text []byte
	for _, name := range []string{logName, logName + olderSuffix} {
		earlier, err := readEnd(filepath.Join(dir, name), maxBytes-int64(len(text)))
		if err != nil && !os.IsNotExist(err) {
			return nil, err
		}
		text = append(earlier, text...)
	}
	return text, nil
}

func readEnd(path string, maxBytes int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(file, max(size-maxBytes, 0), min(size, maxBytes)))
}
