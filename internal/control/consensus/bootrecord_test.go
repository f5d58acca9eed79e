package consensus

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/hashicorp/raft"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// A simRecord is a recordFile in a simulated machine's memory.
type simRecord struct {
	mu   sync.Mutex
	data string
}

func (r *simRecord) ReadAt(into []byte, at int64) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return strings.NewReader(r.data).ReadAt(into, at)
}

func (r *simRecord) WriteAt(data []byte, _ int64) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.data = string(data)
	return len(data), nil
}

func (r *simRecord) Truncate(int64) error {
	_, err := r.WriteAt(nil, 0)
	return err
}

func (r *simRecord) Close() error { return nil }

// withRecords runs a fleet of three whose controllers keep boot records.
func withRecords(t *testing.T, run func(t *testing.T, w *world)) {
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		w.kill(w.controllers...)
		for _, b := range w.controllers {
			b.record = new(simRecord)
		}
		w.start(w.controllers...)
		w.mustAgree()
		w.eventually(func() bool {
			return w.controllers[0].node.disk.isWhole() && w.controllers[1].node.disk.isWhole() && w.controllers[2].node.disk.isWhole()
		})
		run(t, w)
	})
}

func TestProcessesThatRestartNeedNoStoreAndLoseNoEntries(t *testing.T) {
	withRecords(t, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		w.powerCut(c)
		w.mustOpenIntent()
		w.mustMakeDurable("W")
		w.powerCut(w.stores...)
		w.kill(a, b)
		w.start(a, b)
		if f := w.fateOf("W"); f != kept || w.mustTerm().LostEntries {
			t.Errorf("the word was %s:%s", f, w.statuses())
		}
	})
}

func TestARecordDoesNotVouchForAnOldDisk(t *testing.T) {
	withRecords(t, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		old := b.disk.read()
		w.powerCut(c)
		w.mustMakeDurable("W")
		w.powerCut(a, w.stores[0], w.stores[1])
		w.kill(b)
		b.disk = &simDisk{image: old}
		w.start(c)
		for range 2 { // The process that waits must not record the old disk as whole.
			w.start(b)
			if f := w.fateOf("W"); f != stalled {
				t.Fatalf("the word was %s", f)
			}
			w.kill(b)
		}
		if w.start(a, b); w.fateOf("W") != stalled { // For all they know, the disk of a is old too.
			t.Fatalf("without a store:%s", w.statuses())
		}
		w.start(w.stores...)
		if f := w.fateOf("W"); f != kept {
			t.Errorf("the word was %s", f)
		}
	})
}

// killedAfterWriting is storage whose process dies as soon as a write has reached the disk.
type killedAfterWriting struct {
	storage
	die func()
}

func (s killedAfterWriting) StoreLogs(entries []*raft.Log) error {
	defer s.die()
	return s.storage.StoreLogs(entries)
}

func (s killedAfterWriting) Set(key, value []byte) error {
	defer s.die()
	return s.storage.Set(key, value)
}

func TestAProcessThatIsKilledDuringAWriteCanVouchForItself(t *testing.T) {
	t.Parallel()
	files, record := &simDisk{power: t.Context()}, new(simRecord)
	vouches := func(i image) bool {
		next := must(checkDisk(&simDisk{image: i}, slog.New(slog.DiscardHandler)))
		next.useRecord(&simRecord{data: record.data})
		return next.isWhole()
	}
	var before image
	d := must(checkDisk(killedAfterWriting{files, func() {
		if !vouches(before) || !vouches(files.read()) || len(before.entries) > 0 && vouches(image{}) {
			t.Errorf("vouches without the write: %v; with it: %v; for an empty disk: %v", vouches(before), vouches(files.read()), vouches(image{}))
		}
	}}, slog.New(slog.DiscardHandler)))
	d.useRecord(record)
	d.setWhole(true)
	for _, write := range []func() error{
		func() error { return d.raiseTerm(t.Context(), 1) },
		func() error { return d.append(t.Context(), &raft.Log{Term: 1, Index: 1}, &raft.Log{Term: 1, Index: 2}) },
		func() error { return d.raiseTerm(t.Context(), 2) },
		func() error { return d.append(t.Context(), &raft.Log{Term: 2, Index: 3}) },
	} {
		before = files.read()
		if must(0, write()); vouches(before) {
			t.Error("the record vouches for a disk that lacks a finished write")
		}
	}
}

func TestARecordIsKeptOnlyInMemoryAndOnlyInAFileOfItsOwn(t *testing.T) {
	t.Parallel()
	memory, err := os.MkdirTemp("/dev/shm", "fleetwave-test-")
	if err != nil || !inMemory(memory) {
		t.Skip("needs /dev/shm")
	}
	defer os.RemoveAll(memory)
	authority := identity.NewAuthority()
	id := must(authority.NewIdentity(serverNamed("c0", api.Role_ROLE_CONTROLLER), authority.Sign(new(api.MemberList))))
	opens := func(runtimeDir string) bool {
		file, err := openRecordFile(Config{Identity: id, Dir: "data", RuntimeDir: runtimeDir})
		return err == nil && file.Close() == nil
	}
	if !opens(memory) || opens("/proc") {
		t.Fatal("a record must be kept in memory, and nowhere else")
	}
	must(0, os.Chmod(must(filepath.Glob(filepath.Join(memory, "*")))[0], 0o666))
	if opens(memory) {
		t.Error("a record that anybody can write was opened")
	}
}
