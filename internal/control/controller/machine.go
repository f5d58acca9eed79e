package controller

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/hashicorp/raft"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/consensus"
	"github.com/fleetwave/fleetwave/internal/control/legacy"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// A machine is Raft's state machine. It holds the replicated state, and this controller's estimate of the fleet's clock.
type machine struct {
	// The lock also covers the term's Leader, which reads the state.
	sync.Mutex
	// legacy is the state until the first entry that a leader newer than 0.1.0 wrote, and is nil from then on. Meanwhile state is
	// only a copy of it, which current brings up to date.
	legacy *legacy.State
	state  *state.State
	clock  state.Clock
	// snapshotBytes is the size of the last snapshot that was taken or restored.
	snapshotBytes int
	// leading is the context of the last term in which this controller led.
	leading context.Context
}

func newMachine() *machine {
	return &machine{legacy: legacy.New(), state: state.New(), clock: state.StartClock(clock.Boot())}
}

// current returns the replicated state. The caller holds the lock.
func (m *machine) current() *state.State {
	if m.legacy == nil || m.legacy.Index() == m.state.Index() {
		return m.state
	}
	data, err := m.legacy.Snapshot()
	if err == nil {
		m.state, err = state.Restore(data)
	}
	if err != nil {
		panic(fmt.Sprintf("the state of version 0.1.0 cannot be taken over: %v", err))
	}
	return m.state
}

// now returns the fleet's time and the wall clock. The caller holds the lock.
func (m *machine) now() *api.Stamp {
	return &api.Stamp{FleetMs: m.clock.Read(clock.Boot()).Milliseconds(), WallUnixMs: clock.Wall().UnixMilli()}
}

func (m *machine) memberListVersion() uint64 {
	m.Lock()
	defer m.Unlock()
	if m.legacy != nil {
		return m.legacy.MemberList().GetVersion() // This is asked too often to copy the state for it.
	}
	return m.state.MemberList().GetVersion()
}

// Apply applies one committed log entry, and returns a state.Result.
func (m *machine) Apply(entry *raft.Log) any { return m.ApplyAsOf(entry, clock.Boot()) }

var _ consensus.TimedFSM = (*machine)(nil)

// ApplyAsOf takes a reading of the boot clock by which the entry had arrived. The fleet's clock has run since, through any election,
// and while the entries before it were applied.
func (m *machine) ApplyAsOf(entry *raft.Log, arrived time.Duration) any {
	cmd := &api.Command{}
	if err := proto.Unmarshal(entry.Data, cmd); err != nil {
		// Going on without the entry would let this controller disagree with the others.
		panic(fmt.Sprintf("entry %d of the log is damaged (%v): empty this controller's data folder, "+
			"and it will catch up", entry.Index, err))
	}
	if err := state.CheckKnown(cmd); err != nil {
		panic(fmt.Sprintf("entry %d of the log was written by a newer controller (%v): upgrade this one", entry.Index, err))
	}
	m.Lock()
	defer m.Unlock()
	if m.legacy != nil && cmd.Rules == 0 {
		m.legacy.Apply(entry.Index, cmd)
		m.followClock(arrived, m.legacy)
		return state.Result{} // Only the leader that wrote an entry waits for its result.
	}
	m.state, m.legacy = m.current(), nil
	result := m.state.Apply(entry.Index, cmd)
	m.followClock(arrived, m.state)
	return result
}

// followClock adjusts a follower's estimate of the fleet's clock to the log. A leader's own clock is the fleet's.
func (m *machine) followClock(arrived time.Duration, applied state.Stamped) {
	if m.leading == nil || m.leading.Err() != nil {
		m.clock.Follow(arrived, applied)
	}
}

func (m *machine) Snapshot() (raft.FSMSnapshot, error) {
	m.Lock()
	defer m.Unlock()
	take := m.state.Snapshot
	if m.legacy != nil {
		take = m.legacy.Snapshot
	}
	data, err := take()
	m.snapshotBytes = len(data)
	return snapshot(data), err
}

func (m *machine) Restore(from io.ReadCloser) error {
	defer from.Close()
	data, err := io.ReadAll(from)
	if err != nil {
		return fmt.Errorf("reading a snapshot: %w", err)
	}
	state, err := state.Restore(data)
	if err != nil {
		return err
	}
	var old *legacy.State
	if state.Rules() == 0 {
		if old, err = legacy.Restore(data); err != nil {
			return err
		}
	}
	m.Lock()
	defer m.Unlock()
	m.state, m.legacy, m.snapshotBytes = state, old, len(data)
	m.followClock(clock.Boot(), state)
	return nil
}

type snapshot []byte

func (s snapshot) Persist(sink raft.SnapshotSink) error {
	if _, err := sink.Write(s); err != nil {
		sink.Cancel()
		return fmt.Errorf("writing a snapshot: %w", err)
	}
	return sink.Close()
}

func (snapshot) Release() {}
