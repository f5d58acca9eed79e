package branch

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/result"
)

func TestARunIsNotOKIfASoundCommitTakesOverHalfAnHour(t *testing.T) {
	// Commit n is merged after n seconds. The second is always late, and is bad.
	for at, want := range map[time.Duration][]int{1803 * time.Second: nil, 1804 * time.Second: {3}} {
		s := newStory(t, "count: 4, fixed_after: 2, bad: {2: {kind: crash_on_start}}")
		s.mergeUpTo(4)
		figures := s.Figures(1, []Success{{Commit: "1", At: 2 * time.Second}, {Commit: "4", At: at}}, func(string) *api.Commit { return nil })
		run := result.Result{Steps: []*result.Step{{Commits: figures}}}
		if err := run.Write(t.TempDir()); err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(figures.Late, want) || run.OK != (want == nil) {
			t.Errorf("with a success at %v, commits %v are late, and ok is %t", at, figures.Late, run.OK)
		}
	}
}
