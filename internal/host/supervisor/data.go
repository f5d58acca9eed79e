package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// prepareData makes the folder of run.data, and sees that it belongs to the program's user, who must have been chosen.
func (p *program) prepareData() error {
	dir := p.order.GetDataDir()
	if dir == "" {
		return nil
	}
	p.template.filledIn["DATA"] = dir
	p.template.Shared = append(p.template.Shared, dir)
	if filepath.IsAbs(p.run.GetData()) {
		parent, err := contain.FollowTrustedLinks(filepath.Dir(dir))
		if err != nil {
			return err
		}
		dir = filepath.Join(parent, filepath.Base(dir))
	}
	if err := errors.Join(atomicfile.MkdirAll(filepath.Dir(dir), 0o755), atomicfile.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		return fmt.Errorf("%s is a link or a file: name the folder itself", dir)
	}
	owner, user := ownerOf(info), p.template.uid()
	switch {
	case owner == user || os.Geteuid() != 0:
		return nil
	case p.template.Container != nil && user == p.template.Container.FirstID && sameBlock(owner, user):
		return nil // The container's root has given the folder to another of the image's users, as many entry points do.
	case filepath.IsAbs(p.run.GetData()) && !sameBlock(owner, user) && !isEmpty(dir):
		// A slip in the service file must not hand over a folder that others depend on.
		return fmt.Errorf("%s has files, and belongs to another user: if they are this service's, run `chown -R %d %[1]s`", dir, user)
	}
	group := os.Getegid()
	if p.template.User != nil {
		group = int(p.template.User.Gid)
	}
	return handOver(dir, owner, int(user), group)
}

func ownerOf(info fs.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Uid }

// sameBlock reports whether two ids are both among those that one service has been given.
func sameBlock(a, b uint32) bool { return a >= firstOwnID && a/idsPerService == b/idsPerService }

// isEmpty takes no account of the folder that a new file system has.
func isEmpty(dir string) bool {
	entries, err := os.ReadDir(dir)
	return err == nil && (len(entries) == 0 || len(entries) == 1 && entries[0].Name() == "lost+found")
}

// handOver gives a new user what the former one owns in a folder. It follows no link out of the folder, whatever that user's
// programs do meanwhile. The folder itself goes last, so that the next start finishes a handover that was interrupted.
func handOver(dir string, former uint32, user, group int) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	err = fs.WalkDir(root.FS(), ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || path == "." {
			return err
		}
		info, err := root.Lstat(path)
		if err != nil || ownerOf(info) != former {
			return err
		}
		return root.Lchown(path, user, group)
	})
	if err != nil {
		return err
	}
	return root.Lchown(".", user, group)
}
