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
	b.disk.Patience, b.disk.Write = -time.Second, func() { <-t.Context().Done() } // The first write is overdue at once.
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
