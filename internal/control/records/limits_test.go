package records

import (
	"errors"
	"testing"
)

func TestATableThatDiffersOnlyInItsLimitsKnowsThatItDiffers(t *testing.T) {
	with := func(r *Record) *Table {
		table := New()
		if err := table.Apply(batchOf(table, map[string]*Record{"key": r})); err != nil {
			t.Fatal(err)
		}
		return table
	}
	leaders := with(&Record{Items: items("a")})
	next := batchOf(leaders, map[string]*Record{"key": {Items: items("b")}, "other": {}})
	for _, r := range []*Record{{Final: true}, {Rank: 1}, {Excludes: []string{"other"}}} {
		r.Items = items("a")
		if err := with(r).Apply(next); !errors.Is(err, ErrDiffers) {
			t.Errorf("with %+v: %v", r, err)
		}
	}
}
