package builder

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

// outputs holds a service's builds while they are published. They are moved out of their checkouts, which costs nothing and frees
// those for the next commits.
type outputs struct {
	dir     string
	created sync.Once
}

// keep moves a build out of a folder, in which it has the path output, and returns it in its new place. Its files stay
// until release is called. The result is nil if the build cannot be moved.
func (o *outputs) keep(from, output string, source *artifact.Source, trash *trash) (moved *artifact.Source, release func()) {
	o.created.Do(func() {
		removeTree(o.dir)
		_ = os.Mkdir(o.dir, 0o700)
	})
	dir, err := os.MkdirTemp(o.dir, "")
	if err != nil {
		return nil, nil
	}
	if err := moveOut(from, filepath.Clean(output), dir); err != nil {
		_ = os.Remove(dir)
		return nil, nil
	}
	return source.MovedTo(dir), func() { trash.discard(dir) } // Deleting a large build takes seconds.
}

// removeTree removes a folder even if a build has made parts of it read-only. What it cannot remove only takes space.
func removeTree(dir string) {
	if os.RemoveAll(dir) == nil {
		return
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return
	}
	defer root.Close()
	_ = fs.WalkDir(root.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = root.Chmod(path, 0o700)
		}
		return nil
	})
	_ = os.RemoveAll(dir)
}

// moveOut moves an entry of a checkout into the folder to. It follows no symlink out of the checkout. It refuses an entry
// that is itself a symlink, since the files then belong to the build tool's own cache.
func moveOut(checkout, path, to string) error {
	root, err := os.OpenRoot(checkout)
	if err != nil {
		return err
	}
	defer root.Close()
	if _, err := root.Readlink(path); err == nil {
		return unix.ELOOP
	}
	parent, err := root.OpenFile(filepath.Dir(path), os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer parent.Close()
	name := filepath.Base(path)
	return unix.Renameat(int(parent.Fd()), name, unix.AT_FDCWD, filepath.Join(to, name))
}
