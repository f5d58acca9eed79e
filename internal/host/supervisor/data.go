package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// prepareData makes the folder of run.data, and sees that it belongs to the program's user, who must have been chosen.
func (p *program) prepareData() (err error) {
	dir := p.order.GetDataDir()
	if dir == "" {
		return nil
	}
	if !filepath.IsAbs(p.run.GetData()) {
		if dir, err = findVolume(dir, p.order.GetVolumesDir()); err != nil {
			return err
		}
	}
	p.template.filledIn["DATA"] = dir
	p.template.Shared = append(p.template.Shared, dir)
	if filepath.IsAbs(p.run.GetData()) {
		parent, err := contain.FollowTrustedLinks(filepath.Dir(dir))
		if err != nil {
			return err
		}
		dir = filepath.Join(parent, filepath.Base(dir))
		// Even a folder that is refused may have files from an earlier version.
		if err := cmp.Or(keepFromPurge(dir), refuseSwept(dir), refuseSwept(p.order.GetDataDir())); err != nil {
			return err
		}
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
	if err := undoHandOver(dir, info); err != nil {
		return err
	}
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

// handOverMark is a symbolic link in a folder that is being handed over. It names the new user.
const handOverMark = ".fleetwave-hand-over"

// handOver gives a new user what the former one owns in a folder.
func handOver(dir string, former uint32, user, group int) error {
	mark := filepath.Join(dir, handOverMark)
	_ = os.Remove(mark)
	// A full disk does not stop the hand-over, which needs no room.
	if os.Symlink(strconv.Itoa(user), mark) == nil {
		_ = atomicfile.SyncDir(dir)
	}
	if err := changeOwner(dir, former, user, group); err != nil {
		return err
	}
	_ = os.Remove(mark)
	return nil
}

// undoHandOver gives a folder's owner back the files that a hand-over took before it was interrupted. The next program may be the former user's.
func undoHandOver(dir string, folder fs.FileInfo) error {
	mark := filepath.Join(dir, handOverMark)
	// The folder's owner can make a link of this name, but not one that belongs to root.
	if info, err := os.Lstat(mark); err != nil || ownerOf(info) != 0 {
		return nil
	}
	target, _ := os.Readlink(mark)
	if taker, err := strconv.ParseUint(target, 10, 32); err == nil {
		if err := changeOwner(dir, uint32(taker), int(ownerOf(folder)), int(folder.Sys().(*syscall.Stat_t).Gid)); err != nil {
			return err
		}
	}
	return os.Remove(mark)
}

// changeOwner follows no link out of the folder, whatever the former user's programs do meanwhile. The folder itself goes last.
func changeOwner(dir string, former uint32, user, group int) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	err = fs.WalkDir(root.FS(), ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || path == "." || path == handOverMark {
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
