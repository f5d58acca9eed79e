package records

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

func items(words string) [][]byte { return bytes.Fields([]byte(words)) }

// batchOf returns the next batch, which gives each key this record.
func batchOf(t *Table, records map[string]*Record) *api.Batch {
	batch := t.NewBatch(t.Number() + 1)
	for key, r := range records {
		if change := Diff(key, t.Get(key), r); change != nil {
			batch.Changes = append(batch.Changes, change)
		}
	}
	return batch
}

func filled(t *testing.T) *Table {
	table := New()
	if err := table.Apply(batchOf(table, map[string]*Record{
		"plain": {Items: items("a b")}, "final": {Items: items("a"), Final: true}, "barred": {},
		"ranked": {Items: items("a"), Rank: 5, Excludes: []string{"unwanted"}},
	})); err != nil {
		t.Fatal(err)
	}
	return table
}

func TestABatchThatBreaksARuleChangesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		records map[string]*Record
		want    error
	}{
		"a final record changes":          {map[string]*Record{"final": {Items: items("b"), Final: true}}, ErrFinal},
		"it stops being final":            {map[string]*Record{"final": {Items: items("a")}}, ErrFinal},
		"it is deleted":                   {map[string]*Record{"final": nil}, nil},
		"a rank stays":                    {map[string]*Record{"ranked": {Items: items("b"), Rank: 5}}, ErrRank},
		"it falls":                        {map[string]*Record{"ranked": {Items: items("a"), Rank: 4}}, ErrRank},
		"it is dropped":                   {map[string]*Record{"ranked": {Items: items("b")}}, ErrRank},
		"it rises":                        {map[string]*Record{"ranked": {Items: items("b"), Rank: 6}}, nil},
		"an excluded key appears":         {map[string]*Record{"unwanted": {}}, ErrExcluded},
		"as its exclusion ends":           {map[string]*Record{"unwanted": {}, "ranked": {Items: items("a"), Rank: 5}}, nil},
		"a key that exists is excluded":   {map[string]*Record{"new": {Excludes: []string{"barred"}}}, ErrExcluded},
		"as it is deleted":                {map[string]*Record{"new": {Excludes: []string{"barred"}}, "barred": nil}, nil},
		"a key and its exclusion at once": {map[string]*Record{"new": {Excludes: []string{"other"}}, "other": {}}, ErrExcluded},
	} {
		table := filled(t)
		before := table.Whole()
		c.records["plain"] = &Record{Items: items("c")}
		err := table.Apply(batchOf(table, c.records))
		if unchanged := proto.Equal(table.Whole(), before); !errors.Is(err, c.want) || unchanged != (c.want != nil) {
			t.Errorf("%s: %v, and the table is unchanged: %v", name, err, unchanged)
		}
	}
}

func TestABatchAppliesOnlyToTheTableOnWhichItWasDecided(t *testing.T) {
	table := filled(t)
	ahead, rival := table.Clone(), table.Clone()
	first := batchOf(ahead, map[string]*Record{"plain": {Items: items("a b c")}})
	if err := errors.Join(ahead.Apply(first), rival.Apply(batchOf(rival, map[string]*Record{"plain": {Items: items("a b d")}}))); err != nil {
		t.Fatal(err)
	}
	second := batchOf(ahead, map[string]*Record{"plain": {Items: items("b c")}})
	if err := table.Apply(second); !errors.Is(err, ErrStale) {
		t.Errorf("after a gap: %v", err)
	}
	if err := rival.Apply(second); !errors.Is(err, ErrDiffers) {
		t.Errorf("after another batch of the same number: %v", err)
	}
	if err := errors.Join(table.Apply(first), table.Apply(second)); err != nil {
		t.Errorf("in order: %v", err)
	}
	if err := table.Apply(second); !errors.Is(err, ErrStale) {
		t.Errorf("twice: %v", err)
	}
}

func TestAMalformedBatchIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*api.Batch){
		"a splice beyond the end": func(b *api.Batch) { b.Changes[0].Splices = []*api.Splice{{Keep: 2}, {Drop: 1}} },
		"a key twice":             func(b *api.Batch) { b.Changes = append(b.Changes, b.Changes[0]) },
		"an old number":           func(b *api.Batch) { b.Number = b.After },
	} {
		table := filled(t)
		batch := batchOf(table, map[string]*Record{"plain": {Items: items("c")}})
		spoil(batch)
		if err := table.Apply(batch); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestRandomEditsArriveAndASnapshotTakesTheSameBatches(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 2)), New()
	var list [][]byte
	for range 3000 {
		list = slices.Clone(list)
		for range random.IntN(4) {
			from := random.IntN(len(list) + 1)
			to := min(len(list), from+random.IntN(3))
			list = slices.Replace(list, from, to, items(strings.Repeat(strconv.Itoa(random.IntN(30))+" ", random.IntN(3)))...)
		}
		restored, batch := New(), batchOf(table, map[string]*Record{"list": {Items: list}})
		if err := errors.Join(restored.Apply(table.Whole()), restored.Apply(batch), table.Apply(batch)); err != nil {
			t.Fatal(err)
		}
		if !slices.EqualFunc(table.Items("list"), list, bytes.Equal) {
			t.Fatalf("the table has %s, and not %s", table.Items("list"), list)
		}
	}
}

func TestAChangeToALongListCarriesOnlyTheNewItems(t *testing.T) {
	var old [][]byte
	for i := range 1000 {
		old = append(old, []byte(strconv.Itoa(i)))
	}
	next := slices.Concat(old[250:500], items("changed"), old[501:], items("added"))
	var carried [][]byte
	for _, splice := range Diff("k", &Record{Items: old}, &Record{Items: next}).Splices {
		carried = append(carried, splice.Insert...)
	}
	if !slices.EqualFunc(carried, items("changed added"), bytes.Equal) {
		t.Errorf("it carries %s", carried)
	}
}
