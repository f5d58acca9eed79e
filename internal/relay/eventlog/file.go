package eventlog

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A file has the closed sets one after another, so that they outlast a restart of the relay. When it has as much as the memory can, it
// takes the place of an older one. It is never synced.
type file struct {
	path string
	size int64
}

const olderSuffix = ".1"

// Open returns a log with the sets that are in a file, which need not exist. The log can be used despite an error.
func Open(path string) (*Log, error) {
	l := &Log{file: &file{path: path}}
	_, olderErr := l.load(path + olderSuffix)
	whole, err := l.load(path)
	if l.file.size = whole; err != nil {
		err = errors.Join(err, os.Truncate(path, whole)) // Otherwise nothing after the damage could be read.
	}
	return l, errors.Join(olderErr, err)
}

// load reads a file up to its end or its first damage, and returns how far that was.
func (l *Log) load(path string) (whole int64, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	for rest := bytes.NewReader(data); rest.Len() > 0; whole = int64(len(data) - rest.Len()) {
		set := &api.HostEventSet{}
		if err := protodelim.UnmarshalFrom(rest, set); err != nil {
			return whole, err
		} else if _, err := fleet.DecodeHosts(set.Hosts); err != nil || set.Event == nil {
			return whole, errors.Join(io.ErrUnexpectedEOF, err)
		}
		l.keep(set)
		l.heardMs = max(l.heardMs, set.HeardMs)
	}
	return whole, nil
}

// Save closes the open sets, and writes those that the file lacks. It is to be called about once a second, by one goroutine. The sets that
// it cannot write stay in memory.
func (l *Log) Save(now time.Time) error {
	l.mu.Lock()
	l.closeSets(now)
	sets := slices.Clip(l.closed[len(l.closed)-l.unsaved:])
	l.unsaved = 0
	l.mu.Unlock()
	if len(sets) == 0 || l.file == nil {
		return nil
	}
	return l.file.append(sets)
}

func (f *file) append(sets []*api.HostEventSet) error {
	if f.size >= maxBytes {
		if err := os.Rename(f.path, f.path+olderSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		f.size = 0
	}
	out, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer out.Close()
	before, err := out.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(out)
	f.size = before
	for _, set := range sets {
		n, _ := protodelim.MarshalTo(buffered, set) // Flush has the error.
		f.size += int64(n)
	}
	if err := buffered.Flush(); err != nil {
		f.size = before
		return errors.Join(err, out.Truncate(before))
	}
	return nil
}
