package builder

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/support/sandbox"
)

// Where a builder may mount, a checkout's files need not be at its path. Only its own commands see them there. See journal/workspaces.md.

// mounts says what a builder can do, on this machine and this disk.
type mounts struct{ views, overlays bool }

// tryMounts also returns why anything is missing. Without overlays a builder still gives right builds, only later.
func (b *builder) tryMounts() (can mounts, whyNot error) {
	dir := b.trash.newPath()
	defer removeTree(dir)
	lower, upper, work, at := filepath.Join(dir, "lower"), filepath.Join(dir, "upper"), filepath.Join(dir, "work"), filepath.Join(dir, "at")
	owner := self()
	if b.users != nil {
		owner = b.users.account(b.users.lastUID, dir)
	}
	if err := errors.Join(os.MkdirAll(lower, 0o755), owner.mkdir(upper), os.Mkdir(work, 0o700), os.Mkdir(at, 0o700)); err != nil {
		return can, err
	}
	works := func(content sandbox.Content) bool {
		view, err := sandbox.NewView(at, content)
		if whyNot = err; err == nil {
			view.Close()
		}
		return err == nil
	}
	can.views = works(sandbox.Folder(upper))
	can.overlays = can.views && works(sandbox.Overlay(lower, upper, work))
	return can, whyNot
}

// A place is all that one attempt holds on the disk: first its checkout, and then only its output.
type place struct {
	checkout
	scratch  string // a folder that no command can reach
	upper    string // has all that has been written to the checkout, if that is an overlay
	use      *pathUse
	crossing crossingWatch
	closers  []func()
}

func (p *place) onClose(undo func()) { p.closers = append(p.closers, undo) }

// close gives up the files. The place may then be given new ones.
func (p *place) close() {
	for _, undo := range slices.Backward(p.closers) {
		undo()
	}
	p.account.view = nil
	*p = place{checkout: checkout{mirror: p.mirror, account: p.account}}
}

// handOver leaves it to the caller to give up the files.
func (p *place) handOver() (close func()) {
	handed := *p
	p.closers = nil
	return handed.close
}

// checkOut gives the attempt a checkout with its commit's files and no others. It reports whether that may have submodules, or files of
// Git LFS.
func (a attempt) checkOut(ctx context.Context) (mayHaveExternal bool, err error) {
	b, p := a.builder, a.place
	b.trash.awaitAtMost(ctx, maxTrashPerJob*b.slots.count)
	if err := os.MkdirAll(a.space.dir, 0o700); err != nil {
		return false, err
	}
	scratch, err := os.MkdirTemp(a.space.dir, "job-")
	if err != nil {
		return false, err
	}
	p.scratch = scratch
	p.onClose(func() { b.trash.discard(scratch) })
	a.takePath()

	own := filepath.Join(scratch, "files")
	switch {
	// With source.plain_checkout a daemon outside the build sees the files. It is off because it costs a whole checkout,
	// and caches that go by path. Turn it on for `docker run -v`. See journal/workspaces.md.
	case !b.can.views || a.plain:
		dir := p.dir
		p.onClose(func() { b.trash.discard(dir) })
		err = errors.Join(os.RemoveAll(dir), p.account.mkdir(dir))
	case !b.can.overlays:
		if err = p.account.mkdir(own); err == nil {
			err = p.show(sandbox.Folder(own))
		}
	default:
		kept, err := a.borrowSources()
		work := filepath.Join(scratch, "work")
		if p.upper = own; err == nil {
			err = errors.Join(p.account.mkdir(own), os.Mkdir(work, 0o700))
		}
		if err == nil {
			err = p.show(sandbox.Overlay(kept.dir, own, work))
		}
		if err != nil {
			return false, err
		}
		return kept.mayHaveExternal, a.initialize(ctx)
	}
	if err == nil {
		err = a.initialize(ctx)
	}
	if err != nil {
		return false, err
	}
	return true, p.writeFiles(ctx, a.commit)
}

// show makes the checkout's commands see some content at its path.
func (p *place) show(content sandbox.Content) error {
	if err := os.Mkdir(p.dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	view, err := sandbox.NewView(p.dir, content)
	if err == nil {
		p.account.view = view
		p.onClose(view.Close)
	}
	return err
}

// keepOutput moves a build out of the place, and gives up the rest, so that the next commits need not wait for its upload. It returns the
// build as it can now be read. One that cannot be moved stays where it is.
func (a attempt) keepOutput(output *artifact.Source) *artifact.Source {
	p := a.place
	folder, path := p.files(), filepath.Clean(a.service.Source.Output)
	switch {
	case buildsImages(a.service):
		folder, path = p.scratch, unpackedImage
	case p.upper != "":
		var err error
		if folder = p.upper; path == "." {
			return output
		} else if path, err = p.copyUp(path, output.Manifest); err != nil {
			return output
		}
	}
	kept, release := a.space.outputs.keep(folder, path, output, &a.builder.trash)
	if kept == nil {
		return output
	}
	p.close()
	p.onClose(release)
	return kept
}

// copyUp sees to it that an overlay's upper folder has all of a build, even those files that came from the commit. Only from there can
// it be moved. It returns the build's path inside the checkout.
func (c checkout) copyUp(output string, build *artifact.Manifest) (inside string, err error) {
	if inside, err = c.resolve(output); err != nil {
		return "", err
	}
	root, err := os.OpenRoot(c.files())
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
