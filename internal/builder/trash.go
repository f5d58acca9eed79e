package builder

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// maxTrashPerJob is how many folders may await removal before new checkouts wait. A job leaves three at most.
const maxTrashPerJob = 4

// trash removes folders in the background, since a large tree takes longer to remove than to check out.
type trash struct {
	dir     string
	pending atomic.Int32
}

// open also goes on with what the last run has left.
func (t *trash) open(dir string) error {
	t.dir = dir
	left, _ := os.ReadDir(dir)
	for _, entry := range left {
		go removeTree(filepath.Join(dir, entry.Name()))
	}
	return os.MkdirAll(dir, 0o700)
}

func (t *trash) newPath() string { return filepath.Join(t.dir, rand.Text()) }

// discard frees a path at once. No build may be able to replace any folder on the way to it.
func (t *trash) discard(path string) {
	moved := t.newPath()
	if os.Rename(path, moved) != nil { // The disk may be full.
		removeTree(path)
		return
	}
	t.pending.Add(1)
	go func() {
		defer t.pending.Add(-1)
		removeTree(moved)
	}()
}

// awaitAtMost keeps trees from being made faster than they can be removed.
func (t *trash) awaitAtMost(ctx context.Context, folders int) {
	for int(t.pending.Load()) > folders && wait.Sleep(ctx, lookEvery) {
	}
}
