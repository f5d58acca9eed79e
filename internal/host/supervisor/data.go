package supervisor

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/host/volume"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// prepareData gives the folder of run.data to the program's user, who must have been chosen. Only the agent makes such a folder.
func (p *program) prepareData() error {
	if p.order.GetDataDir() == "" {
		return nil
	}
	parent, err := contain.FollowTrustedLinks(filepath.Dir(p.order.DataDir))
	if err != nil {
		return err
	}
	dir := filepath.Join(parent, filepath.Base(p.order.DataDir))
	if p.template.filledIn["DATA"] = dir; filepath.IsAbs(p.run.GetData()) {
		p.template.filledIn["DATA"] = p.run.Data
	}
	p.template.Shared = append(p.template.Shared, p.template.filledIn["DATA"])
	p.template.Writable = append(p.template.Writable, dir)
	info, err := os.Lstat(dir)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		return fmt.Errorf("%s is a link or a file: name the folder itself", dir)
	}
	if os.Geteuid() != 0 {
		return nil
	}
	if err := undoHandOver(dir, info); err != nil {
		return err
	}
	// A folder that stays root's and has files may be one that the whole machine uses.
	machines := p.template.uid() == 0 && ownerOf(info) == 0 && !volume.IsEmpty(dir) || info.Mode()&fs.ModeSticky != 0
	if err := p.takeOver(dir, ownerOf(info), p.order.GetDataUserFile()); err != nil {
		return err
	}
	// In a folder that one of the machine's users had before the service, root may keep files of its own.
	if user := p.template.uid(); !filepath.IsAbs(p.run.GetData()) || volume.SameBlock(user, user) || p.order.DataIsOwn {
		p.takeRestored(dir, p.ownsFilesAlone())
	}
	if machines || info.Mode()&0o007 == 0 {
		return nil
	}
	_ = os.Chmod(dir, info.Mode()&^0o007) // Some file systems have no modes, and a disk may have become read-only.
	return nil
}

// takeOver hands a folder's files to the program's user, if the last program ran as another.
// The file says which that was.
func (p *program) takeOver(dir string, owner uint32, file string) error {
	user, group := p.template.uid(), p.template.gid()
	last := owner
	recorded, _ := os.ReadFile(file)
	_, _ = fmt.Sscan(string(recorded), &last)
	c := p.template.Container
	// Where no user has been noted, an earlier image may have run as any of the service's.
	unknown := len(recorded) == 0 && c != nil && c.FirstID != 0
	switch {
	case owner == user && last == user && !unknown:
	case c != nil && user == c.FirstID && volume.SameBlock(owner, user):
		// The container's root can read them all, and many entry points give the folder to another of the image's users.
	case file == "" && !volume.SameBlock(owner, user) && !volume.IsEmpty(dir):
		return fmt.Errorf("%s has files of another user, and is not known to be this service's", dir)
	default:
		isFormer := func(id uint32) bool { return id == owner || id == last || volume.SameBlock(id, last) }
		if err := handOver(dir, isFormer, int(user), group); err != nil {
			return err
		}
	}
	if text := fmt.Sprintln(user); file != "" && text != string(recorded) {
		_ = atomicfile.WriteFile(file, []byte(text), 0o600) // A full disk must not keep the program from starting.
	}
	return nil
}

// ownsFilesAlone reports whether no other process can be running as the program's user.
func (p *program) ownsFilesAlone() bool {
	return p.startsAlone && volume.SameBlock(p.template.uid(), p.template.uid())
}

func ownerOf(info fs.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Uid }

// handOverMark is a symbolic link in a folder that is being handed over. It names the new user.
const handOverMark = ".fleetwave-hand-over"

// handOver gives a new user what the former ones own in a folder.
func handOver(dir string, isFormer func(uint32) bool, user, group int) error {
	mark := filepath.Join(dir, handOverMark)
	_ = os.Remove(mark)
	// A full disk does not stop the hand-over, which needs no room.
	if os.Symlink(strconv.Itoa(user), mark) == nil {
		_ = atomicfile.SyncDir(dir)
	}
	if err := changeOwner(dir, isFormer, user, group); err != nil {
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
		isTaker := func(id uint32) bool { return id == uint32(taker) }
		if err := changeOwner(dir, isTaker, int(ownerOf(folder)), int(folder.Sys().(*syscall.Stat_t).Gid)); err != nil {
			return err
		}
	}
	return os.Remove(mark)
}

// changeOwner follows no link out of the folder, whatever the former user's programs do meanwhile. The folder itself goes last.
func changeOwner(dir string, isFormer func(uint32) bool, user, group int) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	var walk func(dir string) error
	walk = func(dir string) error { // fs.WalkDir refuses a name that is not UTF-8.
		folder, err := root.Open(dir)
		if err != nil {
			return err
		}
		names, err := folder.Readdirnames(0)
		if folder.Close(); err != nil {
			return err
		}
		for _, name := range names {
			path := filepath.Join(dir, name)
			info, err := root.Lstat(path)
			if err == nil && path != handOverMark && isFormer(ownerOf(info)) {
				err = root.Lchown(path, user, group)
			}
			if err == nil && info.IsDir() {
				err = walk(path)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	if err := walk("."); err != nil {
		return err
	}
	return root.Lchown(".", user, group)
}
