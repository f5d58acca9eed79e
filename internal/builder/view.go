package builder

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/support/sandbox"
)

// Where a builder may mount, a checkout's files need not be at its path. Only its own commands see them there.

// mounts says what a builder can do, here and on this disk.
type mounts struct{ onePath, overlays bool }

// tryMounts also returns why anything is missing. Without overlays it still gives right builds, only later.
func (b *builder) tryMounts() (can mounts, whyNot error) {
	dir := b.trash.newPath()
	defer removeTree(dir)
	lower, upper, work, owner := filepath.Join(dir, "lower"), filepath.Join(dir, "upper"), filepath.Join(dir, "work"), self()
	if b.users != nil {
		owner = b.users.account(b.users.lastUID, dir)
	}
	if err := errors.Join(os.MkdirAll(lower, 0o755), owner.mkdir(upper), os.Mkdir(work, 0o700)); err != nil {
		return can, err
	}
	works := func(content sandbox.Content) bool {
		view, err := sandbox.NewView(dir, content)
		if whyNot = err; err == nil {
			view.Close()
		}
		return err == nil
	}
	can.onePath = works(sandbox.Folder(upper))
	can.overlays = can.onePath && works(sandbox.Overlay(lower, upper, work))
	return can, whyNot
}

// placePlainly makes a checkout an empty folder that really is at its path.
func (w *workspace) placePlainly(c *checkout) error {
	dir := w.checkoutPath(c.number)
	c.dir = dir
	c.onClose(func() { w.trash.discard(dir) })
	_ = os.Remove(dir)          // It may have been a view's mount point.
	return os.Mkdir(dir, 0o755) // This fails if the last checkout could not be removed.
}

// makeScratch gives a checkout its private folder.
func (w *workspace) makeScratch(c *checkout) error {
	if err := os.MkdirAll(w.dir, 0o700); err != nil {
		return err
	}
	scratch, err := os.MkdirTemp(w.dir, "job-")
	if err == nil {
		c.scratch = scratch
		c.onClose(func() { w.trash.discard(scratch) })
	}
	return err
}

// ownFiles is where a checkout in a view has the files that are only its own.
func (w *workspace) ownFiles(c *checkout) string {
	return filepath.Join(c.scratch, filepath.Base(w.checkoutPath(c.number)))
}

// showEmpty makes a checkout an empty folder at its path.
func (w *workspace) showEmpty(c *checkout) error {
	if err := c.account.mkdir(w.ownFiles(c)); err != nil {
		return err
	}
	return w.show(c, sandbox.Folder(w.ownFiles(c)))
}

// showOverlay makes a checkout seem to be a copy of a folder, at its path. Nothing that its commands do reaches that folder.
func (w *workspace) showOverlay(c *checkout, lower string) error {
	c.upper = w.ownFiles(c)
	work := filepath.Join(c.scratch, "work")
	if err := errors.Join(c.account.mkdir(c.upper), os.Mkdir(work, 0o700)); err != nil {
		return err
	}
	return w.show(c, sandbox.Overlay(lower, c.upper, work))
}

// show makes a checkout's commands see some content at its path.
func (w *workspace) show(c *checkout, content sandbox.Content) error {
	at := w.checkoutPath(c.number)
	if err := os.MkdirAll(at, 0o700); err != nil {
		return err
	}
	view, err := sandbox.NewView(at, content)
	if err != nil {
		return err
	}
	c.onClose(view.Close)
	return view.Do(func() error {
		parent, err := os.Open(w.dir) // Through this, every thread can reach into the view.
		if err == nil {
			c.view, c.shownAt, c.dir = view, at, fmt.Sprintf("/proc/self/fd/%d/%s", parent.Fd(), filepath.Base(at))
			c.onClose(func() { parent.Close() })
		}
		return err
	})
}

// copyUp sees to it that an overlay's upper folder has all of a build, even those files that came from the commit. Only from there can
// it be moved. It returns the build's path inside the checkout.
func (c checkout) copyUp(output string, build *artifact.Manifest) (inside string, err error) {
	if inside, _, err = c.resolve(output); err != nil {
		return "", err
	}
	root, err := os.OpenRoot(c.dir)
	if err != nil {
		return "", err
	}
	defer root.Close()
	touch := func(name string) error { return root.Chtimes(filepath.Join(inside, name), time.Now(), time.Time{}) }
	if info, err := root.Stat(inside); err != nil || !info.IsDir() {
		return inside, errors.Join(err, touch(""))
	}
	for _, file := range build.Files {
		if err == nil && file.Kind != artifact.Symlink {
			err = touch(file.Path)
		}
	}
	return inside, err
}
