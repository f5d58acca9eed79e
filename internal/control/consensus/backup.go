package consensus

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/raft"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A backup is this header, a snapshot, and the SHA-256 of both.
type backupHeader struct {
	Magic       [16]byte
	Fleet       [sha256.Size]byte
	Term, Index uint64
}

// ErrUnfinished means that a restore has failed after it may have changed the log. Any other failure has left the log as it was.
var ErrUnfinished = errors.New("the restore was cut short, and may take effect all the same")

var backupMagic = [16]byte([]byte("fleetwave backup"))

// A rewrite changes the FSM's own part of a snapshot.
type rewrite func(state []byte) ([]byte, error)

func (change rewrite) apply(snapshot []byte) ([]byte, error) {
	size := binary.Size(stateHeader{})
	if change == nil || len(snapshot) < size {
		return snapshot, nil
	}
	state, err := change(snapshot[size:])
	return slices.Concat(snapshot[:size], state), err
}

// Backup returns the state, with all that was committed before the call, once all of it is durable. It holds none of
// the fleet's keys: those are in a controller's identity.
func (t *Term) Backup(ctx context.Context) ([]byte, error) {
	if err := t.makeAllDurable(ctx); err != nil {
		return nil, err
	}
	taken := t.r.raft.Snapshot()
	if err := taken.Error(); err != nil {
		return nil, fmt.Errorf("taking a snapshot: %w", err)
	}
	meta, state, err := taken.Open()
	if err != nil {
		return nil, fmt.Errorf("opening the snapshot: %w", err)
	}
	defer state.Close()
	var backup bytes.Buffer
	fleet := [sha256.Size]byte(t.r.id.FleetFingerprint())
	_ = binary.Write(&backup, binary.BigEndian, backupHeader{backupMagic, fleet, meta.Term, meta.Index})
	snapshot, err := io.ReadAll(state)
	if err != nil {
		return nil, fmt.Errorf("reading the snapshot: %w", err)
	}
	if snapshot, err = t.r.toBackup.apply(snapshot); err != nil {
		return nil, err
	}
	backup.Write(snapshot)
	if size := backup.Len() + sha256.Size; size > t.r.maxBackupBytes {
		return nil, fmt.Errorf("the backup would have %d bytes, and none of over %d can be restored: "+
			"delete services, or make their settings smaller", size, t.r.maxBackupBytes)
	}
	if err := t.makeAllDurable(ctx); err != nil {
		return nil, err
	}
	sum := sha256.Sum256(backup.Bytes())
	return append(backup.Bytes(), sum[:]...), nil
}

func parseBackup(backup, fleet []byte) (at position, state []byte, err error) {
	var header backupHeader
	size, err := binary.Decode(backup, binary.BigEndian, &header)
	end := len(backup) - sha256.Size
	switch {
	case err != nil || header.Magic != backupMagic:
		return at, nil, errors.New("this is not a backup of Fleetwave's")
	case end < size || sha256.Sum256(backup[:end]) != [sha256.Size]byte(backup[end:]):
		return at, nil, errors.New("the backup is damaged or cut short")
	case !bytes.Equal(header.Fleet[:], fleet):
		return at, nil, errors.New("the backup is of another fleet")
	}
	return position{header.Term, header.Index}, backup[size:end], nil
}

// Restore creates the cluster again, when a majority of the controllers or all of their data is permanently lost. The
// state comes from the backup or, if that is nil, from this controller's log. The new voters, which it returns, are the
// controllers that answer now. The others must stay down until they have been removed, or two clusters could form.
//
// The new log begins in an era beyond afterTerm and every known term. So it outranks all surviving logs and marks,
// which need not be erased, and its first term reports LostEntries.
//
// storesDown names the stores that the operator knows not to be running.
func (n *Node) Restore(backup []byte, afterTerm uint64, storesDown ...string) (voters []string, err error) {
	var from position
	var state []byte
	var backedUp *api.MemberList
	if backup != nil {
		if from, state, err = parseBackup(backup, n.id.FleetFingerprint()); err != nil {
			return nil, err
		}
		if size := binary.Size(stateHeader{}); n.membersIn != nil && len(state) >= size {
			backedUp = n.membersIn(state[size:])
		}
		if state, err = n.fromBackup.apply(state); err != nil {
			return nil, fmt.Errorf("the backup cannot be read: %w", err)
		}
	}
	errLed := errors.New("the controllers have a leader, and a restore would undo what it has decided: " +
		"to go back all the same, stop them all and empty their data folders first")
	if n.Status().Leader != "" {
		return nil, errLed
	}
	if err := n.checkNoOtherMajority(backedUp, storesDown); err != nil {
		return nil, err
	}
	if r := n.replica.Load(); r != nil {
		if r.leader() != "" {
			return nil, errLed
		}
		r.end(errors.New("an operator has ordered a restore"))
		for n.replica.Load() == r && wait.Sleep(n.ctx, retryEvery/10) {
		}
	}
	err = n.submitOverride(func(e evidence) (bootDecision, error) {
		newest, _ := e.newest()
		own := n.disk.last()
		switch {
		case slices.ContainsFunc(slices.Collect(maps.Values(e.controllers)), (*api.Standing).GetLed):
			return bootDecision{}, errLed
		case backup == nil && !genesis.below(own):
			return bootDecision{}, errors.New("this controller has no data: give a backup, or ask one that has")
		case backup == nil && own.below(lastOf(newest)):
			return bootDecision{}, errors.New("another controller has a newer log: ask that one")
		}
		voters = slices.Sorted(maps.Keys(e.controllers))
		at := position{e.overrideTerm(max(afterTerm, from.term)), own.index + 1}
		if backup != nil {
			at.index = max(from.index, newest.LastIndex, e.highestMark().GetIndex()) + 1
		}
		return bootDecision{by: byOperator, catchUpTo: at, term: at.term}, n.writeNewCluster(at, configurationOf(voters), state)
	})
	if errors.Is(err, ErrNotWaiting) {
		err = errors.New("this controller has been vouched for, so a majority is up and nothing needs restoring")
	}
	return voters, err
}

// checkNoOtherMajority returns an error if the controllers that do not answer may only be cut off, and be running the fleet. A leader
// marks every store that it reaches, so the stores can tell. If the backup's member list is newer than this controller's, none of
// its further stores has been in touch.
func (n *Node) checkNoOtherMajority(backedUp *api.MemberList, storesDown []string) error {
	before := n.probe(n.ctx, api.Role_ROLE_CONTROLLER, api.Role_ROLE_STORE)
	if before.silentMajority() == nil {
		return nil
	}
	wait.Sleep(n.ctx, 3*remarkEvery)
	after := n.probe(n.ctx, api.Role_ROLE_CONTROLLER, api.Role_ROLE_STORE)
	others := after.silentMajority()
	var unknown []string
	stores := names(after.memberList, api.Role_ROLE_STORE)
	if fleet.Outranks(backedUp, after.memberList) {
		stores = names(backedUp, api.Role_ROLE_STORE)
	}
	for _, store := range stores {
		first, answeredFirst := before.stores[store]
		switch last, answers := after.stores[store]; {
		case others == nil:
		case !answers && !slices.Contains(storesDown, store):
			unknown = append(unknown, store)
		case answeredFirst && (last.MarksReceived > first.MarksReceived || markOf(first.Mark).below(markOf(last.Mark))):
			return fmt.Errorf("store %s still hears from a leader, so %s are only cut off from here, and a restore would make two fleets: "+
				"mend the network, or stop them first", store, list(others))
		case answers && !last.CountsMarks && !slices.Contains(storesDown, store):
			return fmt.Errorf("%s gave no answer, and store %s is too old to say whether it still hears from them. If so, a restore would make "+
				"two fleets: upgrade that store or, if you know that those controllers are down, add --stores-down %s", list(others), store, strings.Join(stores, ","))
		}
	}
	if len(unknown) > 0 {
		return fmt.Errorf("%s gave no answer, and nor did %s. If they are only cut off from here, they are running the fleet, and a restore "+
			"would make a second one: start those stores or, if you know that they are down, add --stores-down %s",
			list(others), list(unknown), strings.Join(unknown, ","))
	}
	return nil
}

// silentMajority returns the voters that gave no answer, if they are a majority.
func (e evidence) silentMajority() []string {
	newest, _ := e.newest()
	voters := newest.Voters
	if len(voters) == 0 {
		voters = names(e.memberList, api.Role_ROLE_CONTROLLER)
	}
	if silent := e.absent(slices.Clone(voters)); len(silent) > len(voters)/2 {
		return silent
	}
	return nil
}

// writeNewCluster puts a new configuration at the end of the log or, given a state, in place of the log.
func (n *Node) writeNewCluster(at position, c raft.Configuration, state []byte) error {
	if state != nil {
		if err := n.fsm.Restore(io.NopCloser(bytes.NewReader(state))); err != nil {
			return fmt.Errorf("the backup cannot be read: %w", err)
		}
	}
	if err := n.raiseTerm(n.ctx, at.term); err != nil {
		return err
	}
	defer func() { n.configuration.Store(n.disk.configuration()) }()
	if state == nil {
		return unfinished(n.disk.append(n.ctx, &raft.Log{Index: at.index, Term: at.term, Type: raft.LogConfiguration,
			Data: raft.EncodeConfiguration(c)}))
	}
	sink, err := n.disk.Create(raft.SnapshotVersionMax, at.index, at.term, c, at.index, (*replica)(nil))
	if err != nil {
		return err
	}
	if _, err := sink.Write(state); err != nil {
		return errors.Join(err, sink.Cancel())
	}
	if err := sink.Close(); err != nil {
		return unfinished(err)
	}
	return unfinished(n.disk.write(n.ctx, func() error { return n.disk.storage.DeleteRange(n.disk.span()) }))
}

func unfinished(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnfinished, err)
}
