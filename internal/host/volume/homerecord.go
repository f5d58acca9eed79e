package volume

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// A home that has files is recorded beside the identity, as a run.data folder is, and no program starts without it. One without files has
// no record, so it can go missing and block nothing. Nothing announces a home's first file, so RecordHomes is called again and again.

// homeRecordsLink leads from the data folder's users to the identity folder's. A drain knows only the former.
const homeRecordsLink = ".records"

// RecordHomes records the homes that have got their first files.
func RecordHomes(dataDir string) (err error) {
	users := UsersDir(dataDir)
	records, noLink := os.Readlink(filepath.Join(users, homeRecordsLink))
	if users == "" || noLink != nil || !isDir(records) {
		return nil
	}
	for _, id := range usersWithHomes(users) {
		if file := HomeIn(records, id); !isFile(file) {
			if home, _ := filepath.EvalSymlinks(HomeIn(users, id)); home != "" && HasKeptFiles(home) {
				err = errors.Join(err, recordHome(home, file))
			}
		}
	}
	return err
}

// ForgetEmptiedHomes removes the records of the homes whose files have been deleted. It is for the end of a drain: at another time, the
// whole data folder may be in the middle of being emptied.
func ForgetEmptiedHomes(dataDir string) {
	for _, id := range usersWithHomes(UsersDir(dataDir)) {
		file := HomeIn(filepath.Join(UsersDir(dataDir), homeRecordsLink), id)
		if known, _ := readRecord(file); known != nil && known.filesWereDeleted() {
			_ = os.Remove(file)
		}
	}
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

func recordHome(home, file string) error {
	now, err := describe(home)
	if known, _ := readRecord(file); err != nil || known != nil && *known == *now {
		return err
	}
	return now.write(file)
}

// keepHome returns the home that a service's programs have written to, and whether it has files, or says why none must start.
func (k *Keeper) keepHome(id uint32, idle bool) (home string, inUse bool, err error) {
	defer k.lock("", fmt.Sprint(id))()
	file := HomeIn(UsersDir(k.recordsDir()), id)
	known, unreadable := readRecord(file)
	if known != nil && known.filesWereDeleted() {
		known = nil
		_ = os.Remove(file)
	}
	if home, err = k.chooseHome(id, k.findHome(id, idle)); err != nil {
		return "", false, err
	}
	if known != nil && !isSameFile(known.Path, home) && HasKeptFiles(known.Path) {
		// Its disk is back, or it is in a former data folder.
		if HasKeptFiles(home) && !isLink(k.usualHome(id)) {
			return "", false, errTwoFolders(known.Path, home)
		} else if !HasKeptFiles(home) {
			home = known.Path
		}
	}
	if HasKeptFiles(home) {
		// These files may be an old copy, beneath the home's disk or above it.
		if known != nil && (isSameFile(known.Path, home) && !isLink(known.Path) || !isMountPoint(known.MountPoint)) {
			if lack := known.lackOf(describe(home)); lack != "" {
				return "", false, fmt.Errorf("its home %s %s: bring it back or, to take the files that are there, run `rm %s` on the host", known.Path, lack, file)
			}
		}
		_ = recordHome(home, file) // To refuse the start would not make the files any safer.
		return home, true, nil
	}
	switch {
	case known != nil:
		return "", false, fmt.Errorf("the files of its home are missing: put them back in %s or, to start without them, run `rm %s` on the host", known.Path, file)
	case unreadable != nil && isFile(file):
		return "", false, fmt.Errorf("its home is empty, and %w", unreadable)
	}
	return home, false, nil
}

// filesWereDeleted reports whether the recorded home is still there, and has no files.
func (r *record) filesWereDeleted() bool {
	now, _ := describe(r.Path)
	return r.isSameFolder(now) && !OwnHome(r.Path).MayHaveKeptFiles()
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
