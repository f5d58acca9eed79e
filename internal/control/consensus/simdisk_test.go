package consensus

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hashicorp/raft"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const syncTime = 4 * time.Millisecond

// An image is all that a machine has on disk. Its parts are replaced, never changed, so a copy is a backup.
type image struct {
	first     uint64
	entries   []*raft.Log
	values    map[string][]byte
	meta      *raft.SnapshotMeta
	state     []byte
	testimony *api.Testimony
}

// simDisk is storage in virtual time. A write takes syncTime plus lag, and is dropped if the power fails meanwhile.
type simDisk struct {
	mu         sync.Mutex
	image      image
	power      context.Context
	hung, full bool
	lag        time.Duration
}

func (d *simDisk) with(do func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	do()
}

func (d *simDisk) read() (i image) {
	d.with(func() { i = d.image })
	return i
}

func (d *simDisk) write(change func(*image)) (err error) {
	var lag time.Duration
	d.with(func() { lag = d.lag })
	for hung := true; hung; {
		if !wait.Sleep(d.power, syncTime+lag) {
			return syscall.EIO
		}
		d.with(func() {
			if hung = d.hung; d.full {
				hung, err = false, syscall.ENOSPC
			} else if !hung {
				change(&d.image)
			}
		})
	}
	return err
}

func (d *simDisk) FirstIndex() (uint64, error) { return d.read().first, nil }

func (d *simDisk) LastIndex() (uint64, error) {
	if i := d.read(); len(i.entries) > 0 {
		return i.first + uint64(len(i.entries)) - 1, nil
	}
	return 0, nil
}

func (d *simDisk) GetLog(index uint64, into *raft.Log) error {
	i := d.read()
	if index < i.first || index >= i.first+uint64(len(i.entries)) {
		return raft.ErrLogNotFound
	}
	*into = *i.entries[index-i.first]
	return nil
}

func (d *simDisk) StoreLog(entry *raft.Log) error { return d.StoreLogs([]*raft.Log{entry}) }

func (d *simDisk) StoreLogs(entries []*raft.Log) error {
	return d.write(func(i *image) {
		if len(i.entries) == 0 {
			i.first = entries[0].Index
		}
		if entries[0].Index != i.first+uint64(len(i.entries)) {
			panic(fmt.Sprintf("entry %d cannot follow %d entries from %d, with snapshot %v",
				entries[0].Index, len(i.entries), i.first, i.meta))
		}
		i.entries = slices.Concat(i.entries, entries)
	})
}

func (d *simDisk) DeleteRange(first, last uint64) error {
	return d.write(func(i *image) {
		i.entries = slices.DeleteFunc(slices.Clone(i.entries),
			func(e *raft.Log) bool { return first <= e.Index && e.Index <= last })
		if i.first = 0; len(i.entries) > 0 {
			i.first = i.entries[0].Index
		}
	})
}

func (d *simDisk) Get(key []byte) ([]byte, error) {
	if value, ok := d.read().values[string(key)]; ok {
		return value, nil
	}
	return nil, errNotFound
}

func (d *simDisk) Set(key, value []byte) error {
	return d.write(func(i *image) {
		values := map[string][]byte{}
		maps.Copy(values, i.values)
		values[string(key)], i.values = value, values
	})
}

func (d *simDisk) List() ([]*raft.SnapshotMeta, error) {
	if meta := d.read().meta; meta != nil {
		return []*raft.SnapshotMeta{meta}, nil
	}
	return nil, nil
}

func (d *simDisk) Open(string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	i := d.read()
	return i.meta, io.NopCloser(bytes.NewReader(i.state)), nil
}

func (d *simDisk) Create(version raft.SnapshotVersion, index, term uint64, c raft.Configuration, cIndex uint64,
	_ raft.Transport) (raft.SnapshotSink, error) {
	return &simSink{disk: d, meta: raft.SnapshotMeta{Version: version, ID: "newest", Index: index, Term: term,
		Configuration: c, ConfigurationIndex: cIndex}}, nil
}

func (d *simDisk) DeleteSnapshots() error {
	return d.write(func(i *image) { i.meta, i.state = nil, nil })
}
func (d *simDisk) Close() error { return nil }

type simSink struct {
	memorySink
	disk *simDisk
	meta raft.SnapshotMeta
}

func (s *simSink) Close() error {
	s.meta.Size = int64(s.Len())
	return s.disk.write(func(i *image) {
		if i.meta == nil || !(position{s.meta.Term, s.meta.Index}).below(position{i.meta.Term, i.meta.Index}) {
			i.meta, i.state = &s.meta, s.Bytes()
		}
	})
}
