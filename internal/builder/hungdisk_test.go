package builder

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestABuilderWhoseDiskHangsLetsItsCommitGoAndTakesNoOther(t *testing.T) {
	w := newWorld(t)
	b := w.builder(Config{})
	b.disk.began, b.disk.running = time.Now().Add(-2*diskPatience), true
	commit := w.script("sleep 20; echo done > out")
	if got := w.outcome(b, commit); !strings.HasPrefix(got, "let go") {
		t.Errorf("its job gave %q", got)
	}
	w.line = []*api.Commit{{Id: commit}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if b.work(ctx); len(w.claimed) > 0 {
		t.Error("it has claimed a commit")
	}
}
