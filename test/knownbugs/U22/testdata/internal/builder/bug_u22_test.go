package builder

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugU22ASquashThatRepeatsAHeldEditIsBuiltWithoutIt(t *testing.T) {
	w := newRevertWorld(t)
	w.change("limit.txt", "old")
	w.git("checkout", "-b", "topic")
	w.write("limit.txt", "new\n")
	w.commitAs("Ann", "feature", "c.txt")
	w.git("checkout", "main")
	held := w.job(w.change("limit.txt", "new")).Culprit
	w.git("merge", "--squash", "topic")
	w.commit("The feature")
	tip := w.change("d.txt", "later")

	m := w.mirror(w.builder(Config{}))
	if _, err := m.without(t.Context(), w.service.Source, tip, []*api.Change{held}); err == nil {
		t.Error("the feature is built with the old limit, which its author had changed")
	}
}
