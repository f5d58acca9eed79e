package track

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// RestoreEarlierSuccesses gives each stage the successes that the next one has or waits for.
func (tr *Track) RestoreEarlierSuccesses() {
	for i := tr.LastStage(); i > 0; i-- {
		earlier, needed := tr.Stages[i-1], slices.Clone(tr.GoodIn(i))
		for _, w := range tr.Stages[i].Waiting {
			needed = append(needed, w.Release)
		}
		for _, r := range needed {
			place, found := slices.BinarySearchFunc(earlier.Good, r, func(a, b *api.Release) int { return cmp.Compare(b.Sequence, a.Sequence) })
			if !found && slices.ContainsFunc(earlier.Good[:place], sameRelease(r)) {
				earlier.Good = slices.Insert(earlier.Good, place, r)
			}
		}
	}
}
