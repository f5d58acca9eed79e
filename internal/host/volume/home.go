package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// Homes that last are beside the identity folder. That is neither emptied nor missing while the agent runs, so a service without run.data depends
// on no further disk.
const homesSuffix = "-homes"

// HomeIn returns the path in a folder of users that is a user's home, or a link to it.
func HomeIn(usersDir string, id uint32) string {
	return filepath.Join(usersDir, fmt.Sprint(id, ".home"))
}

func (k *Keeper) usualHome(id uint32) string {
	return filepath.Join(k.homesDir(), fmt.Sprint(id))
}

func (k *Keeper) homesDir() string {
	if k.homesAreWithVolumes() {
		return filepath.Join(k.VolumesDir, ".homes")
	}
	return k.IdentityDir + homesSuffix
}

// homesAreWithVolumes is true if the homes would otherwise be in the data folder, and the operator has named a place that lasts.
func (k *Keeper) homesAreWithVolumes() bool {
	return k.VolumesDir != "" && isMountPoint(k.IdentityDir) && !onOneMount(filepath.Dir(k.IdentityDir), k.DataDir) &&
		!isWithin(k.VolumesDir, k.IdentityDir) && !isWithin(k.VolumesDir, k.DataDir)
}

// usualHomesLast is false if the identity folder is a mount point, since a container's own files may be beside it. But if the data folder is
// among those files too, a home would last no longer in there.
func (k *Keeper) usualHomesLast() bool {
	return !isMountPoint(k.IdentityDir) || k.homesAreWithVolumes() || onOneMount(filepath.Dir(k.IdentityDir), k.DataDir)
}

func onOneMount(a, b string) bool {
	first, _ := describe(a)
	second, _ := describe(b)
	return first != nil && second != nil && first.MountPoint == second.MountPoint
}

// findHome returns the home of a service's own user. It never fails: if there is no lasting place, the home is in the agent's data folder.
func (k *Keeper) findHome(id uint32, idle bool) string {
	inData, home := HomeIn(UsersDir(k.DataDir), id), k.usualHome(id)
	finishMove(inData, home)
	// A link stands for a home that an operator has moved, or that has stayed beside a former identity folder.
	if elsewhere, _ := filepath.EvalSymlinks(home); !isDir(home) && isDir(elsewhere) {
		home = elsewhere
	}
	switch {
	case isDir(home):
	case !k.usualHomesLast():
	case isDir(inData):
		if idle || k.programsReachHomes() {
			moveBehindLink(inData, home)
		}
		if idle && isDir(inData) {
			moveAcrossDisks(inData, home)
		}
	default:
		if former, _ := os.Readlink(inData); isDir(former) {
			if atomicfile.EnsureDir(filepath.Dir(home), 0o711) == nil {
				setLink(home, former)
			}
			return former
		}
		_ = makeHome(home, id)
	}
	if !isDir(home) {
		if _, err := os.Stat(inData); errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
			_ = os.Remove(inData) // It may be a link that leads nowhere.
		}
		return inData
	}
	setLink(inData, home)
	return home
}

func makeHome(home string, id uint32) error {
	if isDir(home) {
		return nil
	}
	err := cmp.Or(atomicfile.EnsureDir(filepath.Dir(home), 0o711), atomicfile.MkdirAll(home, 0o700))
	_ = os.Lchown(home, int(id), int(id)) // The supervisor hands it to the program's user in any case.
	return err
}

// findFormerHome is keepHome for a home that is not known to be data. It makes no record.
func (k *Keeper) findFormerHome(id uint32, idle bool) (string, error) {
	defer k.lock("", fmt.Sprint(id))()
	return k.chooseHome(id, k.findHome(id, idle))
}

// chooseHome is for a home of which the agent's data folder has a second. An agent of an earlier version makes one if it runs after that was emptied.
func (k *Keeper) chooseHome(id uint32, lasting string) (string, error) {
	second := HomeIn(UsersDir(k.DataDir), id)
	switch {
	case second == lasting || !isDir(second) || !isUsed(second):
		return lasting, nil
	case isUsed(lasting):
		return "", errTwoFolders(lasting, second)
	}
	_ = os.Remove(lasting) // If it is empty, the next start can move the second there.
	return second, nil
}

// moveHomesOut moves the homes that have files out of the agent's data folder.
func (k *Keeper) moveHomesOut() {
	for _, id := range usersWithHomes(UsersDir(k.DataDir)) {
		if home := HomeIn(UsersDir(k.DataDir), id); isDir(home) && !IsEmpty(home) {
			keep := k.findFormerHome
			if HasKeptFiles(home) {
				keep = k.keepHome
			}
			_, _ = keep(id, false) // The next start reports what is wrong.
		}
	}
}

// relinkHomes is for an emptied data folder. A program that has run since its home was moved reaches it only by the link in there.
func (k *Keeper) relinkHomes() {
	for _, id := range usersWithHomes(UsersDir(k.recordsDir())) {
		if known, _ := readRecord(HomeIn(UsersDir(k.recordsDir()), id)); known != nil {
			RestoreHomeLink(HomeIn(UsersDir(k.DataDir), id), known.Path)
		}
	}
}

// RestoreHomeLink makes a link to a home that has files, if nothing has the link's name.
func RestoreHomeLink(link, home string) {
	if _, err := os.Lstat(link); errors.Is(err, fs.ErrNotExist) && isUsed(home) {
		_ = atomicfile.MkdirAll(filepath.Dir(filepath.Dir(link)), 0o755)
		_ = atomicfile.EnsureDir(filepath.Dir(link), 0o711)
		setLink(link, home)
	}
}

// programsReachHomes reports whether a running program that can reach the agent's data folder can follow a link from there to the homes.
func (k *Keeper) programsReachHomes() bool {
	for dir := filepath.Dir(k.homesDir()); dir != filepath.Dir(dir) && !isWithin(k.DataDir, dir); dir = filepath.Dir(dir) {
		if info, err := os.Stat(dir); err != nil || info.Mode()&0o001 == 0 {
			return false
		}
	}
	return true
}

// moveBehindLink moves a folder and leaves a link to it, in one step. Between two disks it does nothing.
func moveBehindLink(from, to string) {
	if atomicfile.EnsureDir(filepath.Dir(to), 0o711) != nil || !onOneMount(from, filepath.Dir(to)) {
		return
	}
	_ = os.Symlink(to, to)
	if unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_EXCHANGE) != nil {
		_ = os.Remove(to)
	}
	_ = atomicfile.SyncDir(filepath.Dir(to))
}
