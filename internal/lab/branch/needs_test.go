package branch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// without says what comes of building a commit with another left out.
func (s *story) without(commit, other string) string {
	tree, clean := s.Without(s.Commit(commit), []string{other})
	if !clean {
		return "conflict"
	}
	return tree.Recipe().Behaviour.Kind
}

func TestNeedsAndClashesShowOnlyInSomeTrees(t *testing.T) {
	s := newStory(t, "count: 7, fixed_after: 9, needs: {3: {commit: 2}, 5: {commit: 4, hidden: true}}, bad: {7: {kind: never_ready, clashes: 1}}")
	s.mergeUpTo(7)
	got := []string{s.without("5", "2"), s.without("5", "3"), s.without("5", "4"), s.without("7", "5"), s.without("7", "6")}
	if want := []string{"conflict", "healthy", "build_fails", "never_ready", "healthy"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAFlakyCommitFailsOneBuildAndHidesNoFault(t *testing.T) {
	for everyTree, want := range map[bool][]string{false: {"3"}, true: {"3", "2", "4"}} {
		s := newStory(t, fmt.Sprintf("count: 4, fixed_after: 9, bad: {1: {kind: crash_on_start}, 2: {kind: build_flaky, every_tree: %t}}", everyTree))
		s.mergeUpTo(4)
		var failed, keys []string
		isFirst := func(key string) bool {
			keys = append(keys, key)
			return slices.Index(keys, key) == len(keys)-1
		}
		for _, id := range []string{"1", "3", "3", "2", "4"} {
			if c := s.Commit(id); c.Tree.Fate(c.Recipe, rand.New(rand.NewPCG(1, 1)), isFirst).Failure != nil {
				failed = append(failed, id)
			}
		}
		if !slices.Equal(failed, want) || s.Head().Sound {
			t.Errorf("with every_tree %t the builds of %v failed, and the head is %+v", everyTree, failed, s.Head().Merge)
		}
	}
}

func TestACommitThatNeverShipsIsInfinitelySlowUnlessItNeedsABadOne(t *testing.T) {
	s := newStory(t, "count: 7, fixed_after: 9, bad: {2: {kind: crash_on_start}}, needs: {3: {commit: 2}, 4: {commit: 3, hidden: true}}")
	s.mergeUpTo(7)
	s.revert(t, "2").Began = time.Minute
	tree, _ := s.Without(s.Commit("6"), []string{"2", "3", "4", "5"})
	s.PushedAside("aside", tree)
	got := s.Figures(1, []Success{{Commit: "aside", At: 10 * time.Second}}, func(string) *api.Commit { return nil })
	lists := fmt.Sprint(got.Bad, got.NeedBad, got.NeverShipped, got.Overtaken)
	if lists != "[2] [3 4] [5 7] [5]" || *got.MergeToHealthy.P50 != 9 || got.MergeToHealthy.P99 != nil || *got.MergeToRevert.Max != 58 {
		t.Errorf("the lists are %s, and the figures %+v", lists, got)
	}
}
