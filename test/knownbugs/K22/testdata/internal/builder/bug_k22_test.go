package builder

import (
	"strings"
	"testing"
)

func TestBugK22ABuildLacksATagThatIsPushedAfterItsCommit(t *testing.T) {
	w := newWorld(t)
	commit := w.script("git describe --tags --always > out")
	built := w.outcome(w.builder(Config{}), commit)
	if !strings.HasPrefix(built, "built: ") {
		t.Skip(built)
	}
	w.git("tag", "v1", commit)
	if want := w.git("describe", "--tags", "--always"); !strings.Contains(built, want) {
		t.Errorf("the author has %s, and the builder has %s", want, built)
	}
}
