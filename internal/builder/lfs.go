package builder

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// The builder has git-lfs fetch files into the mirror, so a build never sees a login. It then checks each, and puts it in its pointer's place.

const (
	// maxPointerBytes is the limit that the specification sets.
	maxPointerBytes = 1024
	// keptLFSFor is how long a mirror keeps a file that no build has needed.
	keptLFSFor = 7 * 24 * time.Hour
	// maxLFSNamed keeps a command line short. If more files are missing, all of the commit's are fetched.
	maxLFSNamed = 200

	inLFS = ":(attr:filter=lfs)"
)

var (
	lfsPointerText = regexp.MustCompile(`\Aversion https://(?:git-lfs|hawser)\.github\.com/spec/v1\r?\n(?:ext-.*\n)*oid sha256:([0-9a-f]{64})\r?\nsize \d+\s*\z`)
	// plainPath matches a path that means only itself as a pattern of git-lfs.
	plainPath = regexp.MustCompile(`^[\w./-]+$`)
)

// An lfsPointer is a file of a checkout that stands for the one with some SHA-256.
type lfsPointer struct {
	path, sum string
	mode      os.FileMode
}

// lfsPointers lists those of a new checkout. A file that was committed before LFS came to cover it is there in full, and is none.
func (c checkout) lfsPointers(ctx context.Context) (pointers []lfsPointer, err error) {
	entries, err := c.listFiles(ctx, inLFS)
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	root, err := os.OpenRoot(c.files())
	if err != nil {
		return nil, err
	}
	defer root.Close()
	for _, e := range entries {
		info, err := root.Lstat(e.path)
		if err != nil {
			return nil, err
		} else if !info.Mode().IsRegular() || info.Size() > maxPointerBytes {
			continue
		}
		f, err := root.OpenFile(e.path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if err != nil {
			return nil, err
		}
		text, err := io.ReadAll(io.LimitReader(f, maxPointerBytes))
		if f.Close(); err != nil {
			return nil, err
		} else if parts := lfsPointerText.FindSubmatch(text); parts != nil {
			pointers = append(pointers, lfsPointer{e.path, string(parts[1]), info.Mode().Perm()})
		}
	}
	return pointers, nil
}

// fetchLFS replaces some pointers of a work tree by their files.
func (a attempt) fetchLFS(ctx context.Context, tree workTree, pointers []lfsPointer) error {
	if len(pointers) == 0 {
		return nil
	}
	missing := slices.DeleteFunc(slices.Clone(pointers), tree.mirror.keepLFS)
	if len(missing) > 0 {
		if _, err := exec.LookPath("git-lfs"); err != nil {
			return fmt.Errorf("install git-lfs on this builder: %w", err)
		}
		tree.mirror.removeUnusedLFS()
		err := a.downloadLFS(ctx, tree, missing) // It may have failed only for files that are not needed.
		if missing = slices.DeleteFunc(missing, tree.mirror.keepLFS); len(missing) > 0 {
			return a.notFetched(ctx, fmt.Sprintf("%q from Git LFS", tree.prefix+missing[0].path), cmp.Or(err, errors.New("git-lfs has left it out")))
		}
	}
	root, err := os.OpenRoot(tree.files())
	if err != nil {
		return err
	}
	defer root.Close()
	for _, p := range pointers {
		if err := tree.replacePointer(root, p); err != nil {
			return err
		}
	}
	// Otherwise `git status`, which build tools run to stamp a version, would call the checkout modified.
	const script = `git ls-files -z -- "$0" | git update-index --assume-unchanged -z --stdin`
	return tree.preparer().run(ctx, tree.dir, nil, nil, "sh", "-c", script, inLFS)
}

func (a attempt) downloadLFS(ctx context.Context, tree workTree, missing []lfsPointer) (err error) {
	from, settings := tree.remote, []string{"-c", "lfs.storage=lfs", "-c", "lfs.fetchrecentalways=false", "-c", "lfs.fetchexclude=", "-c", "lfs.fetchinclude="}
	address := from.address
	if filepath.IsAbs(address) {
		address = "file://" + address
	}
	config := tree.mirror.settingsIn(ctx, tree.commit, ".lfsconfig")
	if server := cmp.Or(config["lfs.url"], config["remote.origin.lfsurl"]); server != "" {
		if from, err = a.reach(server); err != nil {
			return err
		}
		settings = append(settings, "-c", "lfs.url="+from.address)
	}
	args := append(settings, "-c", "remote.origin.url="+address, "lfs", "fetch")
	var paths []string
	for _, p := range missing {
		paths = append(paths, p.path)
	}
	if len(paths) <= maxLFSNamed && !slices.ContainsFunc(paths, func(path string) bool { return !plainPath.MatchString(path) }) {
		args = append(args, "--include="+strings.Join(paths, ","))
	}
	// When a server fails, git-lfs logs git's variables, which hold the login's name. Builds can read the rest of the mirror.
	logs := filepath.Join(tree.mirror.dir, "lfs", "logs")
	if err := errors.Join(os.MkdirAll(logs, 0o755), os.Chmod(logs, 0o700)); err != nil {
		return err
	}
	_, err = tree.mirror.account().with(from.env...).git(ctx, tree.mirror.dir, append(args, "origin", tree.commit)...)
	if failed, ofGit := errors.AsType[gitError](err); ofGit {
		return fmt.Errorf("git lfs: %s", failed.stderr)
	}
	return err
}

func (m *mirror) lfsFolder() string { return filepath.Join(m.dir, "lfs", "objects") }

func (m *mirror) lfsFile(p lfsPointer) string {
	return filepath.Join(m.lfsFolder(), p.sum[:2], p.sum[2:4], p.sum)
}

// keepLFS notes that a file is in use, and reports whether the mirror has it.
func (m *mirror) keepLFS(p lfsPointer) bool {
	return os.Chtimes(m.lfsFile(p), time.Time{}, time.Now()) == nil
}

// removeUnusedLFS frees the disk. What it cannot remove only takes space.
func (m *mirror) removeUnusedLFS() {
	_ = filepath.Walk(m.lfsFolder(), func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() && time.Since(info.ModTime()) > keptLFSFor {
			_ = os.Remove(path)
		}
		return nil
	})
}

// replacePointer copies a file from the mirror. One that is damaged there is removed, so that the next try fetches it again.
func (c checkout) replacePointer(root *os.Root, p lfsPointer) error {
	from, err := os.Open(c.mirror.lfsFile(p))
	if err != nil {
		return err
	}
	defer from.Close()
	if err := root.Remove(p.path); err != nil {
		return err
	}
	to, err := root.OpenFile(p.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, p.mode)
	if err != nil {
		return err
	}
	sum := sha256.New()
	_, err = io.Copy(io.MultiWriter(to, sum), from)
	if owner := c.account.credential; err == nil && owner != nil {
		err = to.Chown(int(owner.Uid), int(owner.Gid))
	}
	if err == nil && fmt.Sprintf("%x", sum.Sum(nil)) != p.sum {
		err = errors.Join(fmt.Errorf("this builder's copy of %q from Git LFS is damaged", p.path), os.Remove(from.Name()))
	}
	return errors.Join(err, to.Close())
}
