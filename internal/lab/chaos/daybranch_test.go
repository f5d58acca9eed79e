package chaos

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/day"
	"github.com/fleetwave/fleetwave/internal/lab/program"
)

func TestADaysBranchKnowsWhatEachTreeHas(t *testing.T) {
	b := newDayBranch(t.TempDir())
	play := func(act day.Act, choice int) string {
		t.Helper()
		if b.play(day.Step{Act: act, Choice: choice}); b.err != nil {
			t.Fatal(b.err)
		}
		return b.head()
	}
	expect := func(builds bool, changes ...string) {
		t.Helper()
		if got := b.changesOf(b.head()); !slices.Equal(got, changes) {
			t.Errorf("the head has %v, and not %v", got, changes)
		}
		if err := program.BuildOrdinary(filepath.Join(b.clone, "src"), t.TempDir()); (err == nil) != builds {
			t.Errorf("its build ended with %v", err)
		}
	}
	first, broken, ignored := play(day.Merge, 0), play(day.MergeUnbuildable, 0), play(day.MergeIgnored, 0)
	expect(false, first, broken)
	fix := play(day.MergeFix, 0)
	expect(true, first, broken, fix)
	play(day.Revert, 0)
	expect(false, first, broken)
	if b.isChange(ignored) || b.Stands(fix) || !b.Reverted(fix) || !b.Stands(broken) {
		t.Error("it is wrong about a commit")
	}
	replacement := play(day.ForcePush, 99)
	expect(true, first, replacement)
	if dependant := play(day.MergeDependant, 1); !slices.Equal(b.Needs(dependant), []string{first}) {
		t.Errorf("it needs %v", b.Needs(dependant))
	}
}
