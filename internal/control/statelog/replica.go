// Package statelog connects the replicated state to the log of records.
//
// Every controller has a Replica, which applies the committed batches. The leader also has a Writer, which applies commands to a state
// of its own and turns what they change into batches. That state runs ahead of the log, so that a command need not wait for the one
// before to be committed, and nobody else ever reads it. It ends with the term.
package statelog

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/records"
	"github.com/fleetwave/fleetwave/internal/control/schema"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// A Replica is the committed records, and the state that they hold. It decodes each batch as it comes, so that it can lead at once.
type Replica struct {
	table *records.Table
	state *state.State
	// fault is set once the replica has been unable to follow the log. It then stays as it is.
	fault error
}

// NewReplica returns the replica of an empty log.
func NewReplica() *Replica { return &Replica{table: records.New(), state: state.New()} }

// Restore reads a snapshot, which is the encoding of a Table's Whole.
func Restore(snapshot []byte) (*Replica, error) {
	table, err := readTable(snapshot)
	if err != nil {
		return nil, err
	}
	data, err := schema.Decode(table)
	if err != nil {
		return nil, err
	}
	return &Replica{table: table, state: state.Load(data)}, nil
}

func readTable(snapshot []byte) (*records.Table, error) {
	table, whole := records.New(), &api.Batch{}
	err := proto.Unmarshal(snapshot, whole)
	if err == nil {
		err = table.Apply(whole)
	}
	if err != nil {
		return nil, fmt.Errorf("reading a snapshot: %w", err)
	}
	return table, nil
}

// State returns the committed state, which is always the same one. Call its Derive before asking its rules anything.
func (r *Replica) State() *state.State { return r.state }

// Table returns a copy of the records, from which a snapshot can be made at leisure.
func (r *Replica) Table() (*records.Table, error) { return r.table.Clone(), r.fault }

// Apply takes the next committed batch. It returns an error if that changes nothing.
func (r *Replica) Apply(batch *api.Batch) error {
	if r.fault != nil {
		return r.fault
	}
	if err := r.table.Apply(batch); errors.Is(err, records.ErrDiffers) {
		return r.Fail(err)
	} else if err != nil {
		return err
	}
	changed, err := schema.Follow(r.state.Data(), r.table, batch)
	if err != nil {
		return r.Fail(err)
	}
	r.state.Follow(changed)
	return nil
}

// Fail stops the replica, because it cannot apply an entry that others may have. Its controller can still store the log, and vote.
func (r *Replica) Fail(cause error) error {
	if r.fault == nil {
		r.fault = fmt.Errorf("this controller cannot apply the batch after %d (%w): stop it and empty its data folder, and it will catch up",
			r.state.Index(), cause)
	}
	return r.fault
}

// MayLead returns the reason why this controller must not lead, or nil.
func (r *Replica) MayLead() error {
	if err := r.state.CheckVersion(); err != nil {
		return fmt.Errorf("%w: upgrade this controller", err)
	}
	return r.fault
}

// ToBackup turns a snapshot into the encoding of an api.Snapshot. Backups have that form in every version.
func ToBackup(snapshot []byte) ([]byte, error) {
	table, err := readTable(snapshot)
	if err != nil {
		return nil, err
	}
	data, err := schema.Decode(table)
	if err != nil {
		return nil, err
	}
	return proto.MarshalOptions{Deterministic: true}.Marshal(data)
}

// FromBackup undoes ToBackup.
func FromBackup(backup []byte) ([]byte, error) {
	data, err := state.Parse(backup)
	if err != nil {
		return nil, err
	}
	table, err := schema.Encode(data)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(table.Whole())
}
