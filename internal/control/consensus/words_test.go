package consensus

import (
	"encoding/json"
	"io"
	"slices"
	"sync"

	"github.com/hashicorp/raft"
)

// words is the tests' state machine: the commands, in order.
type words struct {
	mu   sync.Mutex
	list []string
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
