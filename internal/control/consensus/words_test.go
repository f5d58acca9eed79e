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
	// arrived has the time that each word was applied as of.
	arrived map[string]time.Duration
	stalled chan struct{}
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

func (w *words) ApplyAsOf(entry *raft.Log, arrived time.Duration) any {
	w.mu.Lock()
	if w.arrived == nil {
		w.arrived = map[string]time.Duration{}
	}
	w.arrived[string(entry.Data)] = arrived
	stalled := w.stalled
	w.mu.Unlock()
	if stalled != nil {
		<-stalled
	}
	return w.Apply(entry)
}

// stall keeps entries from being applied until its result is called.
func (w *words) stall() (resume func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	stalled := make(chan struct{})
	w.stalled = stalled
	return func() { close(stalled) }
}

func (w *words) arrivalOf(word string) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.arrived[word]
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
