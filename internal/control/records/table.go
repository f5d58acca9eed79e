// Package records is the state machine that every controller runs: a table of opaque records, changed in batches.
//
// It knows no message and no rule of the product, so controllers whose rules differ cannot come to differ in their tables. It has four
// rules of its own, and refuses whole any batch that breaks one:
//
//   - a batch applies only to the table on which it was decided;
//   - a final record never changes;
//   - a ranked record changes only together with a rise in its rank;
//   - a key never exists beside a record that excludes it.
//
// Package schema uses the last three to rule out a second ending, an epoch that does not rise, and a goal with a barred build.
package records

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/fleetwave/fleetwave/api"
)

// The reasons for which a batch is refused. Every sound table refuses the same batches, except with ErrDiffers.
var (
	ErrStale     = errors.New("the batch does not follow the last one")
	ErrDiffers   = errors.New("these records differ from those on which the batch was decided")
	ErrMalformed = errors.New("the batch is malformed")
	ErrFinal     = errors.New("a final record would change")
	ErrRank      = errors.New("a record's rank would not rise")
	ErrExcluded  = errors.New("a record would exist beside one that excludes it")
)

// A Record is a list of items, with the limits that api.RecordChange describes. One that is in a table is never changed.
type Record struct {
	Items    [][]byte
	Final    bool
	Rank     uint64
	Excludes []string
}

// A Table is the result of applying batches in order. It is not safe for concurrent use.
type Table struct {
	number uint64
	// checksum is the sum of the items' checksums, so a batch updates it by what it changes alone.
	checksum uint64
	// limitsChecksum is the same for all else that the records have.
	limitsChecksum uint64
	records        map[string]*Record
	// excluded counts, for each key, the records that exclude it.
	excluded map[string]int
}

// New returns an empty table.
func New() *Table { return &Table{records: map[string]*Record{}, excluded: map[string]int{}} }

// Clone returns a table that goes its own way. It takes time for each record, but copies no items.
func (t *Table) Clone() *Table {
	return &Table{t.number, t.checksum, t.limitsChecksum, maps.Clone(t.records), maps.Clone(t.excluded)}
}

// Number is that of the last batch.
func (t *Table) Number() uint64 { return t.number }

// Get returns a record, or nil.
func (t *Table) Get(key string) *Record { return t.records[key] }

// Items returns a record's items. One that does not exist has none.
func (t *Table) Items(key string) [][]byte {
	if r := t.records[key]; r != nil {
		return r.Items
	}
	return nil
}

// All returns the records in no particular order.
func (t *Table) All() iter.Seq2[string, *Record] { return maps.All(t.records) }

// NewBatch begins a batch that applies only to the table as it is now.
func (t *Table) NewBatch(number uint64) *api.Batch {
	return &api.Batch{Number: number, After: t.number, Checksum: t.checksum, LimitsChecksum: new(t.limitsChecksum)}
}

// Whole returns the batch that makes this table of an empty one. Equal tables give equal batches.
func (t *Table) Whole() *api.Batch {
	batch := &api.Batch{Number: t.number, Changes: make([]*api.RecordChange, 0, len(t.records))}
	for _, key := range slices.Sorted(maps.Keys(t.records)) {
		batch.Changes = append(batch.Changes, Diff(key, nil, t.records[key]))
	}
	return batch
}

// Apply makes all of a batch's changes, or none. The table keeps parts of the batch, which must not be changed afterwards.
func (t *Table) Apply(batch *api.Batch) error {
	switch {
	case batch.After != t.number:
		return fmt.Errorf("%w: it follows %d, and the last is %d", ErrStale, batch.After, t.number)
	case batch.Checksum != t.checksum, batch.LimitsChecksum != nil && *batch.LimitsChecksum != t.limitsChecksum:
		return ErrDiffers
	case batch.Number <= t.number && len(batch.Changes) > 0, batch.Number < t.number:
		return fmt.Errorf("%w: its number is %d", ErrMalformed, batch.Number)
	}
	next := make(map[string]*Record, len(batch.Changes))
	checksum := t.checksum
	for _, change := range batch.Changes {
		if _, twice := next[change.Key]; twice {
			return fmt.Errorf("%w: it changes %s twice", ErrMalformed, change.Key)
		}
		record, err := changed(t.records[change.Key], change)
		if err != nil {
			return fmt.Errorf("%w: %s", err, change.Key)
		}
		next[change.Key] = record
		checksum += checksumChange(t.Items(change.Key), change)
	}
	excluded, err := t.exclusionsAfter(next)
	if err != nil {
		return err
	}

	for key, record := range next {
		t.limitsChecksum += checksumOfLimits(key, record) - checksumOfLimits(key, t.records[key])
		setOrDelete(t.records, key, record)
	}
	for key, count := range excluded {
		setOrDelete(t.excluded, key, count)
	}
	t.number, t.checksum = batch.Number, checksum
	return nil
}

// changed returns what a change makes of a record. Either may be nil.
func changed(old *Record, change *api.RecordChange) (*Record, error) {
	if change.Delete {
		return nil, nil
	}
	if old == nil {
		old = &Record{}
	}
	reach := 0
	for _, splice := range change.Splices {
		reach += int(splice.Keep) + int(splice.Drop)
	}
	itemsChange := len(change.Splices) > 0
	needsHigherRank := itemsChange && old.Rank > 0
	switch {
	case reach > len(old.Items):
		return nil, ErrMalformed
	case old.Final && (itemsChange || !change.Final):
		return nil, ErrFinal
	case change.Rank < old.Rank, needsHigherRank && change.Rank == old.Rank:
		return nil, ErrRank
	}
	items := Spliced(old.Items, change.Splices, func(item []byte) []byte { return item })
	return &Record{Items: items, Final: change.Final, Rank: change.Rank, Excludes: change.Excludes}, nil
}

// exclusionsAfter returns the new counts of the keys that some new records concern.
func (t *Table) exclusionsAfter(next map[string]*Record) (map[string]int, error) {
	counts := map[string]int{}
	count := func(r *Record, by int) {
		if r == nil {
			return
		}
		for _, key := range r.Excludes {
			if _, counted := counts[key]; !counted {
				counts[key] = t.excluded[key]
			}
			counts[key] += by
		}
	}
	for key, record := range next {
		count(t.records[key], -1)
		count(record, +1)
	}
	var clashes []string
	for key, n := range counts {
		if _, changes := next[key]; n > 0 && !changes && t.records[key] != nil {
			clashes = append(clashes, key)
		}
	}
	for key, record := range next {
		n, counted := counts[key]
		if !counted {
			n = t.excluded[key]
		}
		if n > 0 && record != nil {
			clashes = append(clashes, key)
		}
	}
	if len(clashes) > 0 {
		return nil, fmt.Errorf("%w: %s", ErrExcluded, slices.Min(clashes))
	}
	return counts, nil
}

// checksumChange returns what a change adds to the table's checksum.
func checksumChange(old [][]byte, change *api.RecordChange) (sum uint64) {
	weight := xxhash.Sum64String(change.Key) | 1
	sumOf := func(items [][]byte) (sum uint64) {
		for _, item := range items {
			sum += weight * xxhash.Sum64(item)
		}
		return sum
	}
	if change.Delete {
		return -sumOf(old)
	}
	for _, splice := range change.Splices {
		old = old[splice.Keep:]
		sum += sumOf(splice.Insert) - sumOf(old[:splice.Drop])
		old = old[splice.Drop:]
	}
	return sum
}

func checksumOfLimits(key string, r *Record) uint64 {
	if r == nil || !r.Final && r.Rank == 0 && len(r.Excludes) == 0 {
		return 0
	}
	text := binary.BigEndian.AppendUint64(strconv.AppendBool([]byte(key), r.Final), r.Rank)
	for _, excluded := range r.Excludes {
		text = append(append(text, 0), excluded...)
	}
	return xxhash.Sum64(text)
}

func setOrDelete[V comparable](m map[string]V, key string, value V) {
	var none V
	if value == none {
		delete(m, key)
	} else {
		m[key] = value
	}
}
