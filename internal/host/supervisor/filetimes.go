package supervisor

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// File servers answer "not modified" unless a file is newer than the client's copy. A build's files have the time at which they were fetched,
// so after a rollback a client would keep the bad build's pages. A file that differs from the last build's must therefore never be older than that.

const (
	// lastBuildName is a link in the service's folder to the build that was started last. Its own time is that of the start.
	lastBuildName = "last-build"
	// maxRetimeWait keeps a disk that hangs from holding up a start.
	maxRetimeWait = 2 * time.Second
)

// retimeFiles prepares the times of a program's files. An image brings its own.
func (s *supervisor) retimeFiles(p *program) {
	if p.inContainer() {
		return
	}
	ctx, done := context.WithCancel(p.wanted)
	go func() {
		defer done()
		retime(p.order.GetDir(), filepath.Join(s.dir, lastBuildName))
	}()
	wait.Sleep(ctx, maxRetimeWait)
}

// retime touches as few files as it can, because a build whose files have changed must be read again before its next start.
func retime(build, lastLink string) {
	last, _ := os.Readlink(lastLink)
	if last == build {
		return
	}
	if lastStart, err := os.Lstat(lastLink); err == nil {
		now := clock.Wall()
		_ = fs.WalkDir(os.DirFS(build), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && seemsUnmodified(filepath.Join(build, name), filepath.Join(last, name), lastStart) {
				_ = os.Chtimes(filepath.Join(build, name), time.Time{}, now)
			}
			return nil
		})
	}
	_ = os.Remove(lastLink)
	_ = os.Symlink(build, lastLink)
}

// seemsUnmodified reports whether a file is no newer than one that it replaces. If that is gone, it was no newer than its build's start.
func seemsUnmodified(path, replaced string, lastStart fs.FileInfo) bool {
	file, err := os.Lstat(path)
	if err != nil {
		return false
	}
	old, err := os.Lstat(replaced)
	if err != nil {
		old = lastStart
	}
	// HTTP has whole seconds. Builds share the files that they have in common.
	return !os.SameFile(file, old) && file.ModTime().Unix() <= old.ModTime().Unix()
}
