package builder

import (
	"slices"
	"testing"
)

func TestTrailersAndRevertsAreReadAsGitWritesThem(t *testing.T) {
	w := newRevertWorld(t)
	needed := w.change("b.txt", "schema")
	w.report()
	for _, message := range []string{"Subject\nDepends-On: ", "Squashed\n\n    Depends-On: ", "Folded\n\nDepends-On: 1234567,\n "} {
		w.git("commit", "--allow-empty", "-m", message+needed)
		w.git("push", "origin", "HEAD:main")
		if got := w.report().DependsOn; !slices.Contains(got, needed) {
			t.Errorf("%q depends on %v", message, got)
		}
	}
	w.git("revert", "--no-commit", needed)
	w.git("commit", "-m", "Undo\n\nThis reverts commit "+needed[:7]+" (schema, 2027-01-09).")
	w.git("push", "origin", "HEAD:main")
	if got := w.report().Reverts; !slices.Equal(got, []string{needed}) {
		t.Errorf("it reverts %v", got)
	}
}
