package builder

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/support/sandbox"
	"github.com/fleetwave/fleetwave/internal/support/tail"
)

// A checkout is a working tree. Every build gets a new one, so that what ships, and what a commit is judged by, has nothing of
// another commit. Commands in it always run as the build's account, because a build can leave hooks and symlinks there.
type checkout struct {
	dir     string // where its commands find the files
	mirror  *mirror
	account account
}

// files is where the builder itself finds the checkout's files.
func (c checkout) files() string { return c.account.view.Reach(c.dir) }

// preparer is the account that prepares the checkout. Git gets no home folder, in which an earlier build may have left settings,
// attributes and hooks.
func (c checkout) preparer() account {
	return c.account.with("HOME=/dev/null", "XDG_CONFIG_HOME=/dev/null", "GIT_CONFIG_GLOBAL=/dev/null", withoutLFSFilter)
}

// withoutLFSFilter keeps the machine's git-lfs out of a checkout. The service file says whether its files are fetched.
const withoutLFSFilter = "GIT_CONFIG_PARAMETERS='filter.lfs.process=' 'filter.lfs.smudge=' 'filter.lfs.clean=' 'filter.lfs.required=false'"

// initialize makes a repository, unless there is one. It borrows the mirror's objects and may have its tags.
// Origin is the address of its remote, or "".
func (c checkout) initialize(ctx context.Context, objectFormat string, withTags bool, origin string) error {
	output := tail.Buffer{MaxBytes: tailBytes}
	// The format of the refs is stated because the tags are written as packed-refs. To have git make them would take a file for each.
	script := `GIT_DEFAULT_REF_FORMAT=files git init --quiet --template= --object-format="$1" && printf '%s\n' "$0/objects" > .git/objects/info/alternates`
	if withTags {
		script += ` && git --git-dir="$0" for-each-ref --format='%(objectname) %(refname)' refs/tags > .git/packed-refs`
	}
	if origin != "" {
		script += ` && git remote add -- origin "$2"`
	}
	if err := c.preparer().run(ctx, c.dir, &output, &output, "sh", "-c", script, c.mirror.dir, objectFormat, origin); err != nil {
		return fmt.Errorf("making %s: %w: %s", c.dir, err, &output)
	}
	return nil
}

func (c checkout) switchTo(ctx context.Context, commit string) error {
	const onAllCores = withoutLFSFilter + " 'checkout.workers=0'"
	_, err := c.preparer().with("GIT_LFS_SKIP_SMUDGE=1", onAllCores).git(ctx, c.dir, "checkout", "--quiet", "--force", "--detach", commit)
	return err
}

// writeFiles checks a commit out. If git fails although the mirror has every file and the disk has room, the commit is at fault: it may
// have a name that Linux or git does not allow.
func (c checkout) writeFiles(ctx context.Context, commit string) error {
	stopWatching := watchDisk(c.files())
	err := c.switchTo(ctx, commit)
	diskFull := stopWatching()
	switch exit, exited := errors.AsType[*sandbox.ExitError](err); {
	case err == nil:
		return c.showWholeHistory(ctx, commit)
	case ctx.Err() != nil || !exited || killed(exit):
		return err
	case diskFull:
		return unclearFailure("the checkout failed with this builder's disk full: make room in %s", filepath.Dir(c.mirror.folder()))
	}
	if damage := c.mirror.readFiles(ctx, commit); damage != nil {
		return damage
	}
	return badCommit("the commit cannot be checked out: %v", err)
}

// showWholeHistory has a commit that leaves others out follow the one that it stands for, in this checkout alone. A version that the build
// takes from `git describe`, or from the number of commits, then does not go back.
func (c checkout) showWholeHistory(ctx context.Context, commit string) error {
	originals, err := c.mirror.standsFor(ctx, "-1", commit)
	if len(originals) == 0 {
		return err
	}
	if made, err := c.mirror.log(ctx, "-1", commit); err != nil || made[0].firstParent() == originals[0] {
		return err // Git refuses a graft that changes nothing.
	}
	_, err = c.preparer().git(ctx, c.dir, "replace", "--force", "--graft", commit, originals[0])
	return err
}

// realPath follows the symlinks in a path of the checkout, as its commands would.
func (c checkout) realPath(name string) (path string, err error) {
	err = c.account.view.Do(func() error {
		path, err = filepath.EvalSymlinks(filepath.Join(c.dir, name))
		return err
	})
	return path, err
}

// resolve returns where inside the checkout the path of a build's output leads.
func (c checkout) resolve(output string) (inside string, err error) {
	root, err := c.realPath(".")
	if err != nil {
		return "", err
	}
	path, err := c.realPath(output)
	if errors.Is(err, fs.ErrNotExist) {
		return "", badCommit("the build command succeeded but left nothing at %s: check source.output", output)
	} else if err != nil {
		return "", badCommit("the output %s cannot be opened: %v", output, err)
	}
	if inside, err = filepath.Rel(root, path); err != nil || !filepath.IsLocal(inside) {
		return "", badCommit("the output %s is a link that leads out of the checkout: have the build command copy it", output)
	}
	return inside, nil
}

// cut hashes the build's output. The builder can read files that the build cannot, such as its own keys, so it follows
// no symlink out of the checkout, not even one that is created later. Check is given the output as the build has left it, before
// that is relocated.
func (c checkout) cut(output string, check func(*artifact.Source) error) (*artifact.Source, error) {
	inside, err := c.resolve(output)
	if err != nil {
		return nil, err
	}
	builtIn, err := c.realPath(".")
	if err != nil {
		return nil, err
	}
	root := c.files()
	if info, err := os.Stat(filepath.Join(root, inside)); err == nil && !info.IsDir() && filepath.Base(inside) != filepath.Base(output) {
		if inside, err = c.replaceLink(output, inside); err != nil {
			return nil, badCommit("the output %s is a link that cannot be followed: have the build command copy the file (%v)", output, err)
		}
	}
	source, err := artifact.CutInside(root, filepath.Join(root, inside))
	if err == nil {
		if err := check(source); err != nil {
			return nil, err
		}
		var changed bool
		if changed, err = relocate(root, builtIn, inside, source.Manifest.Files); changed {
			source, err = artifact.CutInside(root, filepath.Join(root, inside))
		}
	}
	if _, fromDisk := errors.AsType[syscall.Errno](err); err != nil && !fromDisk {
		return nil, badCommit("the output %s cannot be shipped: %s", output, strings.ReplaceAll(err.Error(), root, c.dir))
	}
	return source, err
}

// replaceLink puts a file in the place of a symlink to it, so that it ships under the link's name. It returns the file's new path.
func (c checkout) replaceLink(link, target string) (string, error) {
	dir, err := c.resolve(filepath.Dir(link))
	if err != nil {
		return "", err
	}
	root, err := os.OpenRoot(c.files())
	if err != nil {
		return "", err
	}
	defer root.Close()
	name := filepath.Join(dir, filepath.Base(link))
	return name, errors.Join(root.Remove(name), root.Link(target, name))
}
