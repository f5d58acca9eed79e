package builder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/support/sandbox"
	"github.com/fleetwave/fleetwave/internal/support/tail"
)

// A checkout is a working tree. Every build gets a new one, so that what ships, and what a commit is judged by, has nothing of
// another commit. Commands in it always run as the build's account, because a build can leave hooks and symlinks there.
type checkout struct {
	mirror  *mirror
	account account

	number  int // of its path
	use     *pathUse
	dir     string // where the builder finds the files
	scratch string // a folder that lasts as long as the checkout, and that no command can reach
	// If view is set, only it has the files, and shows them at shownAt. If that is an overlay, upper has what has been written to it.
	view           *sandbox.View
	shownAt, upper string
	closers        []func()
	// submodule is where under dir a submodule's checkout is. A kept server can put symlinks on the way there, so only open may go there.
	submodule string
}

// path is where commands find the files.
func (c checkout) path() string { return cmp.Or(c.shownAt, c.dir) }

// inside returns the checkout of a submodule.
func (c checkout) inside(name string, m *mirror) checkout {
	c.submodule, c.shownAt, c.mirror = name, filepath.Join(c.path(), name), m
	return c
}

// open gives the builder the checkout's files, and none outside the service's checkout.
func (c checkout) open() (*os.Root, error) {
	top, err := os.OpenRoot(c.dir)
	if err != nil || c.submodule == "" {
		return top, err
	}
	defer top.Close()
	return top.OpenRoot(c.submodule)
}

func (c *checkout) onClose(undo func()) { c.closers = append(c.closers, undo) }

// close gives up the files. The checkout may then be given new ones.
func (c *checkout) close() {
	for _, undo := range slices.Backward(c.closers) {
		undo()
	}
	*c = checkout{mirror: c.mirror, account: c.account}
}

// runner is the account that runs the service's commands.
func (c checkout) runner() account {
	c.account.view = c.view
	return c.account
}

// withoutLFSFilter keeps the machine's git-lfs out of a checkout. It would leave the folder which tells that a build has run it.
const withoutLFSFilter = "GIT_CONFIG_PARAMETERS='filter.lfs.process=' 'filter.lfs.smudge=' 'filter.lfs.clean=' 'filter.lfs.required=false'"

// preparer is the account that prepares the checkout. Git gets no home folder, in which an earlier build may have left settings,
// attributes and hooks.
func (c checkout) preparer() account {
	return c.runner().with("HOME=/dev/null", "XDG_CONFIG_HOME=/dev/null", "GIT_CONFIG_GLOBAL=/dev/null", withoutLFSFilter)
}

// fill makes a repository in an empty folder, and checks a commit out.
func (c checkout) fill(ctx context.Context, commit string, withTags bool) error {
	if err := c.account.mkdir(c.dir); err != nil {
		return err
	}
	if err := c.setUp(ctx, objectFormat(commit), withTags); err != nil {
		return err
	}
	return c.writeFiles(ctx, commit)
}

// setUp leaves a repository that borrows the mirror's objects, and has all of its tags or none.
func (c checkout) setUp(ctx context.Context, objectFormat string, withTags bool) error {
	output := tail.Buffer{MaxBytes: tailBytes}
	script := `git init --quiet --template= --object-format="$1" && printf '%s\n' "$0/objects" > .git/objects/info/alternates && : > .git/packed-refs`
	if withTags { // One file holds them all, however many there are.
		script += ` && git --git-dir="$0" for-each-ref --format='%(objectname) %(refname)' refs/tags > .git/packed-refs`
	}
	if err := c.preparer().run(ctx, c.path(), &output, &output, "sh", "-c", script, c.mirror.dir, objectFormat); err != nil {
		return fmt.Errorf("making %s: %w: %s", c.path(), err, &output)
	}
	return nil
}

// writeFiles checks a commit out. If git fails although the mirror has every file and the disk has room, the commit is at fault: it
// may have a name that Linux or git does not allow.
func (c checkout) writeFiles(ctx context.Context, commit string) error {
	stopWatching := watchDisk(c.dir)
	_, err := c.preparer().git(ctx, c.path(), "checkout", "--quiet", "--force", "--detach", commit)
	diskFull := stopWatching()
	switch exit, exited := errors.AsType[*sandbox.ExitError](err); {
	case ctx.Err() != nil || !exited || killed(exit):
		return err
	case diskFull:
		return fmt.Errorf("the checkout failed with this builder's disk full: make room in %s", filepath.Dir(c.path()))
	}
	if damage := c.mirror.readFiles(ctx, commit); damage != nil {
		return damage
	}
	return badCommit("the commit cannot be checked out: %v", err)
}

// resolve follows the symlinks in the path of a build's output, as its commands would. It returns where they lead inside the checkout,
// and that as an absolute path.
func (c checkout) resolve(output string) (inside, absolute string, err error) {
	err = c.view.Do(func() error {
		root, err := filepath.EvalSymlinks(c.path())
		if err != nil {
			return err
		}
		if absolute, err = filepath.EvalSymlinks(filepath.Join(root, output)); errors.Is(err, fs.ErrNotExist) {
			return badCommit("the build command succeeded but left nothing at %s: check source.output", output)
		} else if err != nil {
			return badCommit("the output %s cannot be opened: %v", output, err)
		}
		if inside, err = filepath.Rel(root, absolute); err != nil || !filepath.IsLocal(inside) {
			return badCommit("the output %s is a link that leads out of the checkout: have the build command copy it", output)
		}
		return nil
	})
	return inside, absolute, err
}

// cut hashes the build's output. The builder can read files that the build cannot, such as its own keys, so it follows
// no symlink out of the checkout, not even one that is created later.
func (c checkout) cut(output string) (*artifact.Source, error) {
	inside, builtAt, err := c.resolve(output)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(c.dir, inside)
	source, err := artifact.CutInside(c.dir, path)
	if err == nil {
		var changed bool
		if changed, err = relocate(c.dir, inside, builtAt, source.Manifest.Files); changed {
			source, err = artifact.CutInside(c.dir, path)
		}
	}
	if _, fromDisk := errors.AsType[syscall.Errno](err); err != nil && !fromDisk {
		return nil, badCommit("the output %s cannot be shipped: %s", output, strings.ReplaceAll(err.Error(), c.dir, c.path()))
	}
	return source, err
}
