package volume

import (
	"cmp"
	"fmt"
	"os"
	"os/user"
	"path/filepath"

	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// A home that is data is recorded beside the identity before a program gets it, as a run.data folder is, and no program starts without it.
// It is the service's, whoever the user is. The exception is the home of one of the machine's users that a service had before it could say so.

// namedHome is the home under an agent without root, which keeps it among the service's named folders. No run.data can have this name.
const namedHome = ".home"

func (k *Keeper) homeFile(id uint32) string { return HomeIn(UsersDir(k.recordsDir()), id) }

func (k *Keeper) accountHomeFile(service string) string {
	return filepath.Join(k.recordsDir(), "homes", service)
}

// shareAccountHome lets the record of an account's home outlive the identity folder, which is emptied when a host enrols again. The homes
// have a link to the folder. The record is made again from that, unless the service has since got files in a home of its own.
func (k *Keeper) shareAccountHome(service string) {
	file, link := k.accountHomeFile(service), filepath.Join(k.homesDir(), ".accounts", service)
	if known, _ := readRecord(file); known != nil {
		if atomicfile.EnsureDir(k.homesDir(), 0o711) == nil && atomicfile.EnsureDir(filepath.Dir(link), 0o700) == nil {
			setLink(link, known.Path)
		}
	} else if path, err := os.Readlink(link); err == nil && !isFile(file) {
		id := k.keepIDs(service)
		hasOwnHome := isUsed(k.usualHome(id)) || isFile(volume{k, service, namedHome}.recordFile())
		if hasOwnHome || !isUsed(path) {
			_ = os.Remove(link)
		} else if recordFolder(path, file) != nil {
			k.unrecorded.Store(service, path) // findDataHome refuses a start without the record.
		}
	}
}

// findDataHome returns a service's home, and the file that says as which user it was last used.
func (k *Keeper) findDataHome(service, userName string, id uint32, idle bool) (home, userFile string, err error) {
	if home, err := k.findAccountHome(service, userName, id); home != "" || err != nil {
		return home, "", err
	}
	if UsersDir(k.DataDir) == "" {
		defer k.lock(service, namedHome)()
		v := volume{k, service, namedHome}
		home, err = v.find(nil, 0, idle)
		return home, v.userFile(), err
	}
	if id == 0 {
		return "", "", fmt.Errorf("the service could not be given ids of its own in %s", UsersDir(k.DataDir))
	}
	home, err = k.keepHome(id, idle)
	return home, filepath.Join(UsersDir(k.recordsDir()), fmt.Sprint(id, ".user")), err
}

// findAccountHome returns "" unless the service keeps its files in the home of one of the machine's users. That is never handed to another.
func (k *Keeper) findAccountHome(service, userName string, id uint32) (string, error) {
	file := k.accountHomeFile(service)
	if path, found := k.unrecorded.LoadAndDelete(service); found && !isFile(file) {
		if err := recordFolder(path.(string), file); err != nil {
			k.unrecorded.Store(service, path)
			return "", fmt.Errorf("the agent must be able to record %s beside its identity: %w", path, err)
		}
	}
	known, err := readRecord(file)
	if known == nil {
		return "", err
	}
	if lack := known.lackOf(describe(known.Path)); lack != "" {
		return "", errLacks(known, lack, file)
	}
	wanted, isListedHome := fmt.Sprint(cmp.Or(id, uint32(os.Geteuid()))), false
	if account, err := user.Lookup(userName); userName != "" && err == nil {
		wanted, isListedHome = account.Uid, isSameFile(account.HomeDir, known.Path)
	}
	info, err := os.Stat(known.Path)
	if err != nil || fmt.Sprint(ownerOf(info)) != wanted && !isListedHome {
		return "", cmp.Or(err, fmt.Errorf("%s is another user's: keep run.user or, as root on the drained host, copy the service's files into %s and run `rm %s`",
			known.Path, k.usualHome(id), file))
	}
	return known.Path, k.checkOneHome(service, id, known.Path, wanted)
}

func errLacks(known *record, lack, file string) error {
	return fmt.Errorf("%s %s: bring it back or, to start without its files, run `rm %s` on the host", known.Path, lack, file)
}

func usersWithHomes(usersDir string) (ids []uint32) {
	entries, _ := os.ReadDir(usersDir)
	for _, entry := range entries {
		var id uint32
		if _, err := fmt.Sscanf(entry.Name(), "%d.home", &id); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

func recordFolder(dir, file string) error {
	now, err := describe(dir)
	if known, _ := readRecord(file); err != nil || known != nil && *known == *now {
		return err
	}
	return now.write(file)
}

// keepHome returns the home that a service's programs have written to, or says why none must start.
func (k *Keeper) keepHome(id uint32, idle bool) (home string, err error) {
	defer k.lock("", fmt.Sprint(id))()
	file := k.homeFile(id)
	known, unreadable := readRecord(file)
	wasThere := known != nil && known.isThere() // findHome may move it.
	if home, err = k.chooseHome(id, k.findHome(id, idle)); err != nil {
		return "", err
	}
	if known != nil && !isSameFile(known.Path, home) && isUsed(known.Path) {
		// Its disk is back, or it is in a former data folder.
		if !isUsed(home) {
			home = known.Path
		} else if !isLink(k.usualHome(id)) {
			return "", errTwoFolders(known.Path, home)
		}
	}
	switch used := isUsed(home); {
	case used && known != nil && (isSameFile(known.Path, home) && !isLink(known.Path) || !isMountPoint(known.MountPoint)):
		// These files may be an old copy, beneath the home's disk or above it.
		if lack := known.lackOf(describe(home)); lack != "" {
			return "", fmt.Errorf("%s %s: bring it back or, to take the files that are there, run `rm %s` on the host", known.Path, lack, file)
		}
	case used:
	case known != nil && !wasThere:
		return "", fmt.Errorf("the files of its home are missing: put them back in %s or, to start without them, run `rm %s` on the host", known.Path, file)
	case unreadable != nil && isFile(file):
		return "", fmt.Errorf("its home is empty, and %w", unreadable)
	default:
		if err := cmp.Or(makeHome(home, id), recordFolder(home, file)); err != nil {
			return "", fmt.Errorf("the agent must be able to make the home, and to record it beside its identity: %w", err)
		}
	}
	_ = recordFolder(home, file) // To refuse a home that has files would not make those any safer.
	return home, nil
}

// isThere is true also of a folder that has been renamed, with a link in its place.
func (r *record) isThere() bool {
	path, _ := filepath.EvalSymlinks(r.Path)
	now, _ := describe(path)
	return r.isSameFolder(now)
}

// isUsed tells the right one of two places for a home from one that has only been made. A folder that cannot be read may be in use.
func isUsed(home string) bool {
	info, err := os.Stat(home)
	return err == nil && info.IsDir() && !hasOnly(home, "lost+found", ".cache")
}

func isSameFile(a, b string) bool {
	first, _ := os.Stat(a)
	second, _ := os.Stat(b)
	return os.SameFile(first, second)
}

func isLink(path string) bool {
	_, err := os.Readlink(path)
	return err == nil
}
