package consensus

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/hashicorp/raft"

	"github.com/fleetwave/fleetwave/internal/transport/guardcall"
)

// MaxStateBytes is the largest snapshot that can be sent to a controller that is catching up.
const MaxStateBytes = guardcall.MaxBodyBytes

// stateFormat opens every snapshot.
const stateFormat = 1

// A tag identifies a proposal. It is stored in the entry's Extensions. A barrier is an entry with no command.
type tag struct {
	Term, Serial uint64
	Barrier      bool
}

type stateHeader struct{ Format, LastCommandTerm uint64 }

// A TimedFSM needs to know how old an entry is.
type TimedFSM interface {
	// ApplyAsOf is called in place of Apply, with the reading of the boot clock at which the entry reached this controller.
	// For one that was on its disk, that is when Raft started.
	ApplyAsOf(entry *raft.Log, arrived time.Duration) any
}

// An fsmAdapter wraps the caller's FSM. It passes each result to the Term that proposed the command, and records the
// term of the last command, from which Term.LostEntries is derived. Raft calls it from one goroutine.
type fsmAdapter struct {
	fsm             raft.FSM
	blank           []byte // a snapshot of the empty state
	used            bool   // the FSM may not be blank
	replica         *replica
	lastCommandTerm uint64
}

func newFSMAdapter(fsm raft.FSM) (*fsmAdapter, error) {
	m := &fsmAdapter{fsm: fsm}
	snapshot, err := m.Snapshot()
	if err == nil {
		defer snapshot.Release()
		var sink memorySink
		err = snapshot.Persist(&sink)
		m.blank = sink.Bytes()
	}
	if err != nil {
		return nil, fmt.Errorf("taking a snapshot of the empty state: %w", err)
	}
	return m, nil
}

// reset prepares for a run of Raft. Raft restores its own snapshot if there is one; otherwise the FSM must be emptied
// here.
func (m *fsmAdapter) reset(r *replica) error {
	m.replica = r
	if m.used && r.disk.snapshot().index == 0 {
		return m.Restore(io.NopCloser(bytes.NewReader(m.blank)))
	}
	return nil
}

func (m *fsmAdapter) Apply(entry *raft.Log) any {
	m.endTermBefore(entry.Term)
	var proposed tag
	// Skip an entry that was appended in another term than it was proposed in. A proposal can wait in Raft's queue
	// while leadership is lost and won again, and is then based on stale state.
	if _, err := binary.Decode(entry.Extensions, binary.BigEndian, &proposed); err != nil || proposed.Term != entry.Term {
		return nil
	}
	var result any = m.lastCommandTerm
	if !proposed.Barrier {
		m.used = true
		result, m.lastCommandTerm = m.apply(entry), entry.Term
	}
	if t := m.replica.term.Load(); t != nil && t.Number == entry.Term {
		t.noteApplied(proposed.Serial, outcome{result, entry.Index})
	}
	return nil
}

func (m *fsmAdapter) apply(entry *raft.Log) any {
	arrived := m.replica.arrivals.take(entry.Index)
	if fsm, ok := m.fsm.(TimedFSM); ok {
		return fsm.ApplyAsOf(entry, arrived)
	}
	return m.fsm.Apply(entry)
}

// endTermBefore ends this node's Term if it is an earlier one, since watch may not have noticed yet. A leader goes by its own
// clock, and must take up its successor's with the first of that one's entries (see bounds.go).
func (m *fsmAdapter) endTermBefore(term uint64) {
	if m.replica == nil {
		return
	}
	if t := m.replica.term.Load(); t != nil && t.Number < term {
		t.end(ErrDeposed)
	}
}

// StoreConfiguration exists so that Raft counts a configuration entry as applied. Otherwise it refuses to take a
// snapshot after one.
func (m *fsmAdapter) StoreConfiguration(uint64, raft.Configuration) {}

func (m *fsmAdapter) Snapshot() (raft.FSMSnapshot, error) {
	snapshot, err := m.fsm.Snapshot()
	return headedSnapshot{snapshot, stateHeader{stateFormat, m.lastCommandTerm}}, err
}

func (m *fsmAdapter) Restore(state io.ReadCloser) error {
	var header stateHeader
	if err := binary.Read(state, binary.BigEndian, &header); err != nil {
		return fmt.Errorf("reading a snapshot: %w", err)
	}
	if header.Format != stateFormat {
		return fmt.Errorf("a snapshot has format %d, and this version reads only %d: upgrade it", header.Format, stateFormat)
	}
	m.endTermBefore(math.MaxUint64) // Only a follower is sent a snapshot.
	m.used, m.lastCommandTerm = true, header.LastCommandTerm
	return m.fsm.Restore(state)
}

type headedSnapshot struct {
	raft.FSMSnapshot
	header stateHeader
}

func (s headedSnapshot) Persist(sink raft.SnapshotSink) error {
	if err := binary.Write(sink, binary.BigEndian, s.header); err != nil {
		return err
	}
	return s.FSMSnapshot.Persist(sink)
}

type memorySink struct{ bytes.Buffer }

func (*memorySink) ID() string    { return "memory" }
func (*memorySink) Cancel() error { return nil }
func (*memorySink) Close() error  { return nil }
