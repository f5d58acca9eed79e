package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// FileName is the history's name in a run's folder.
const FileName = "history.jsonl"

// A Recorder writes a history. It is safe for concurrent use.
type Recorder struct {
	mu   sync.Mutex
	file *os.File
	err  error
}

// Create starts the history in a run's folder.
func Create(dir string) (*Recorder, error) {
	file, err := os.Create(filepath.Join(dir, FileName))
	if err != nil {
		return nil, err
	}
	return &Recorder{file: file}, nil
}

// Record adds an event, at the present time if it has none. It is not buffered, so a run that is killed leaves its
// history. Close reports a failure.
func (r *Recorder) Record(e Event) {
	if e.At == 0 {
		e.At = clock.Boot()
	}
	line, err := json.Marshal(e)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		_, err = r.file.Write(append(line, '\n'))
	}
	r.err = cmp.Or(r.err, err)
}

// Sync makes what has been recorded outlast a power cut.
func (r *Recorder) Sync() error { return r.file.Sync() }

// Close ends the history, and returns the first error in writing it.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return cmp.Or(r.err, r.file.Close())
}

// Read returns the history in a run's folder, in order of time.
func Read(dir string) ([]Event, error) {
	file, err := os.Open(filepath.Join(dir, FileName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	events, err := Decode(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return events, nil
}

// Decode parses a history, and puts it in order of time. Its first event is a Begin with a scenario.
func Decode(r io.Reader) ([]Event, error) {
	var events []Event
	decoder := json.NewDecoder(bufio.NewReader(r))
	for {
		var e Event
		if err := decoder.Decode(&e); err == io.EOF {
			break
		} else if err != nil {
			return nil, fmt.Errorf("event %d: %w", len(events)+1, err)
		}
		events = append(events, e)
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	if len(events) == 0 || events[0].Begin == nil || events[0].Begin.Scenario == nil {
		return nil, errors.New("it does not begin with a scenario")
	}
	if err := events[0].Begin.Scenario.Complete(); err != nil {
		return nil, fmt.Errorf("its scenario: %w", err)
	}
	return events, nil
}

// Write saves a complete history in a run's folder, which it creates if necessary.
func Write(dir string, events []Event) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	r, err := Create(dir)
	if err != nil {
		return err
	}
	for _, e := range events {
		r.Record(e)
	}
	return r.Close()
}
