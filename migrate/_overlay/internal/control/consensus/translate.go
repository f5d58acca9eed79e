package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/hashicorp/raft"
)

// translatedPerWrite is how many entries are written, and synced, together.
const translatedPerWrite = 256

// A Translator gives the new form of a snapshot, and then of each command after it.
type Translator interface {
	Snapshot(state []byte) ([]byte, error)
	Entry(entry *raft.Log) ([]byte, error)
	// Check is called after the last.
	Check() error
}

// Translate writes the log in one folder to another, which must not exist. Every entry keeps its index and term, so Raft can still tell
// which are committed, and the stores' marks stay valid. It calls finish while no controller can open either folder.
func Translate(from, to string, tr Translator, log *slog.Logger, finish func() error) error {
	old, err := readFolder(from, log)
	damaged := errors.Is(err, errDamaged)
	if damaged {
		log.Error("the log is damaged, so this controller will start empty and catch up", "error", err)
	} else if err != nil {
		return fmt.Errorf("opening the log in %s: %w", from, err)
	} else {
		defer old.Close()
	}
	next, err := readFolder(to, log)
	if err != nil {
		return fmt.Errorf("making a log in %s: %w", to, err)
	}
	defer next.Close()
	if !damaged {
		if err := translateDisk(old, next, tr); err != nil {
			return err
		}
	}
	return finish()
}

func translateDisk(old, next *disk, tr Translator) error {
	for _, key := range [][]byte{termKey, []byte("LastVoteTerm"), []byte("LastVoteCand")} {
		value, err := old.get(key)
		if err == nil {
			err = next.set(noRetries, key, value)
		}
		if err != nil && err != errNotFound {
			return err
		}
	}
	if err := translateSnapshot(old, next, tr); err != nil {
		return fmt.Errorf("the snapshot: %w", err)
	}
	// The entries that the snapshot covers are left out, since there is no state to apply them to. A controller that lacks them gets the snapshot.
	_, last := old.span()
	var entries []*raft.Log
	for index := old.snapshot().index + 1; index <= last; index++ {
		entry, err := translateEntry(old, index, tr)
		if err != nil {
			return fmt.Errorf("entry %d: %w", index, err)
		}
		if entries = append(entries, entry); len(entries) == translatedPerWrite || index == last {
			if err := next.append(noRetries, entries...); err != nil {
				return err
			}
			entries = nil
		}
	}
	return tr.Check()
}

// noRetries has a disk give up after a write's first failure.
var noRetries = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

func translateSnapshot(old, next *disk, tr Translator) error {
	metas, err := old.List()
	if err != nil || len(metas) == 0 {
		return err
	}
	meta, file, err := old.Open(metas[0].ID)
	if err != nil {
		return err
	}
	defer file.Close()
	snapshot, err := io.ReadAll(file)
	if err == nil {
		snapshot, err = rewrite(tr.Snapshot).apply(snapshot)
	}
	if err != nil {
		return err
	}
	sink, err := next.Create(meta.Version, meta.Index, meta.Term, meta.Configuration, meta.ConfigurationIndex, (*replica)(nil))
	if err != nil {
		return err
	}
	if _, err := sink.Write(snapshot); err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

func translateEntry(old *disk, index uint64, tr Translator) (*raft.Log, error) {
	entry := &raft.Log{}
	if err := old.read(index, entry); err != nil || entry.Type != raft.LogCommand {
		return entry, err
	}
	entry.Extensions = slices.Clone(entry.Extensions)
	var proposed tag
	if _, err := binary.Decode(entry.Extensions, binary.BigEndian, &proposed); err != nil || proposed.Term != entry.Term || proposed.Barrier {
		entry.Data = nil // No controller applies it.
		return entry, nil
	}
	var err error
	entry.Data, err = tr.Entry(entry)
	return entry, err
}
