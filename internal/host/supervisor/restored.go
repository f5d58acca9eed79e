package supervisor

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// A database may have millions of files. Backups are restored while no program runs, so only a supervisor's first start looks at them all.
const (
	// restoreSample is how many files of a folder any start looks at.
	restoreSample = 1000
	// maxRestoreSearch is how long a first start waits for a search that finds nothing. The search then goes on beside the program.
	maxRestoreSearch = 5 * time.Second
)

// takeRestored hands over what root has restored in one of a program's folders.
func (p *program) takeRestored(dir string, alone bool) {
	searchEnds := clock.Boot() + maxRestoreSearch
	looksOn := func(seen int) bool { return seen < restoreSample || p.startsFirst && clock.Boot() < searchEnds }
	if handOverRestored(dir, alone, looksOn); p.startsFirst && clock.Boot() >= searchEnds {
		go handOverRestored(dir, false, func(int) bool { return p.wanted.Err() == nil })
	}
}

// handOverRestored gives a folder's owner the files that root has put there, as it does in restoring a backup. The program could not write to them.
// It leaves links, files that have a name outside the folder, and whatever is mounted within the folder. It reports no failure, since the disk may be read-only.
//
// A file with several names is taken only if nothing else of the folder's owner is running, which could rename one so that it is counted twice.
// It looks on for as long as it is told to, and to the end once it has found a file.
func handOverRestored(dir string, alone bool, looksOn func(seen int) bool) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return
	}
	defer root.Close()
	folder, err := root.Stat(".")
	if err != nil || ownerOf(folder) == 0 || folder.Mode()&fs.ModeSticky != 0 {
		return
	}
	seen, found, namesOf := 0, false, map[uint64]uint32{}
	hasNoOtherName := func(file *unix.Statx_t) bool {
		if file.Nlink > 1 && alone {
			namesOf[file.Ino]++
			found = true // Its other names may lie beyond the sample.
		}
		return file.Nlink == 1 || namesOf[file.Ino] == file.Nlink
	}
	var walk func(dir string)
	walk = func(dir string) { // fs.WalkDir would read each folder whole.
		names, err := root.OpenFile(dir, os.O_RDONLY|unix.O_DIRECTORY, 0)
		if err != nil {
			return
		}
		defer names.Close()
		for ; found || looksOn(seen); seen++ {
			next, err := names.Readdirnames(1)
			if err != nil {
				return
			}
			path := filepath.Join(dir, next[0])
			isOurFolder, wasRoots := takeFromRoot(root, path, folder.Sys().(*syscall.Stat_t), hasNoOtherName)
			if found = found || wasRoots; isOurFolder {
				walk(path)
			}
		}
	}
	walk(".")
}

// takeFromRoot works on an open file, since a running program may put another at its path.
func takeFromRoot(root *os.Root, path string, folder *syscall.Stat_t, hasNoOtherName func(*unix.Statx_t) bool) (isOurFolder, wasRoots bool) {
	file, err := root.OpenFile(path, unix.O_PATH|unix.O_NOFOLLOW, 0)
	if err != nil {
		return false, false
	}
	defer file.Close()
	var stat unix.Statx_t
	err = unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS, &stat)
	if err != nil || path == "lost+found" || stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 || unix.Mkdev(stat.Dev_major, stat.Dev_minor) != folder.Dev {
		return false, false
	}
	kind := stat.Mode & unix.S_IFMT
	return kind == unix.S_IFDIR, stat.Uid == 0 && (kind == unix.S_IFDIR || kind == unix.S_IFREG && hasNoOtherName(&stat)) &&
		unix.Fchownat(int(file.Fd()), "", int(folder.Uid), int(folder.Gid), unix.AT_EMPTY_PATH) == nil
}
