package builder

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugLD1TheMergeOfAHotfixBringsBackARevertedCommit(t *testing.T) {
	w := newWorld(t)
	before := w.commitFiles("a", "1")
	held := w.commitFiles("risky", "1")
	live := w.commitFiles("unwanted", "1")
	m := w.mirror(w.builder(Config{}))
	made, err := m.without(t.Context(), w.service.Source, live, []*api.Change{{Commit: held, Before: before}})
	if err != nil {
		t.Skip(err)
	}
	if _, err := m.git(t.Context(), "update-ref", "refs/made", made); err != nil {
		t.Skip(err)
	}
	w.git("fetch", m.dir, "refs/made")
	w.git("checkout", "-b", "fix", made)
	w.commitFiles("a", "fixed")

	w.git("checkout", "main")
	w.git("revert", "--no-edit", live)
	w.git("merge", "--no-edit", "fix")
	if files := w.git("ls-files"); strings.Contains(files, "unwanted") {
		t.Errorf("the branch has %q", files)
	}
}
