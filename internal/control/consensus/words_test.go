package consensus

import (
	"encoding/json"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// words is the tests' state machine: the commands, in order.
type words struct {
	mu   sync.Mutex
	list []string
	// What Replay was given.
	replayed []string
	started  time.Duration
}

func (w *words) all() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.list)
}

func (w *words) has(word string) bool { return slices.Contains(w.all(), word) }

func (w *words) Apply(entry *raft.Log) any {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.list = append(w.list, string(entry.Data))
	return len(w.list)
}

func (w *words) Replay(entry *raft.Log, started time.Duration) any {
	w.mu.Lock()
	w.replayed, w.started = append(w.replayed, string(entry.Data)), started
	w.mu.Unlock()
	return w.Apply(entry)
}

func (w *words) replays() (replayed []string, started time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.replayed), w.started
}

func (w *words) Snapshot() (raft.FSMSnapshot, error) { return wordList(w.all()), nil }

func (w *words) Restore(state io.ReadCloser) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.list = nil
	return json.NewDecoder(state).Decode(&w.list)
}

type wordList []string

func (l wordList) Persist(sink raft.SnapshotSink) error { return json.NewEncoder(sink).Encode(l) }
func (wordList) Release()                               {}
