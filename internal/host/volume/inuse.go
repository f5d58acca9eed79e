package volume

import (
	"errors"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// caches are the paths of a home at which tools put what they can make again.
var caches = []string{".cache", ".npm", ".config/go/telemetry", ".java/fonts", ".wget-hsts", ".rnd"}

// logName matches the names of logs, also of rotated ones.
var logName = regexp.MustCompile(`(^|[._-])log([.-][-_.0-9]+)?(\.gz)?$|^nohup\.out$`)

// HasKeptFiles reports whether a home has anything that a program could lose. Outside its caches every file counts, except for a pid file and
// an empty one that is hidden or in a hidden folder: tools leave those as marks and locks.
// The folder .local/share is meant for data.
func HasKeptFiles(home string) bool {
	found, _ := findKeptFile(home, func(string, time.Time) bool { return true })
	return found
}

// ShowsAStore is HasKeptFiles without what programs that store nothing leave too: hidden files that have not changed since setUp, and logs
// that have not since failed. A home that cannot be read may have anything.
func ShowsAStore(home string, setUp, failed time.Time) bool {
	found, err := findKeptFile(home, func(path string, changed time.Time) bool {
		if isLog(path) {
			return changed.After(failed)
		}
		return !isHidden(path) || changed.After(setUp)
	})
	return found || err != nil
}

// setUpSuffix gives the name of a file beside a home. Up to that file's time, the home's hidden files have changed only during starts.
const setUpSuffix = ".set-up"

// SetUpAt returns the time that NoteSetUp was last given, or zero.
func SetUpAt(home string) time.Time {
	info, err := os.Stat(home + setUpSuffix)
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// NoteSetUp reports no failure. The files then count, which is the safe side.
func NoteSetUp(home string, at time.Time) {
	partial := home + setUpSuffix + ".new"
	if HasKeptFiles(home) && os.WriteFile(partial, nil, 0o600) == nil && os.Chtimes(partial, at, at) == nil {
		_ = os.Rename(partial, home+setUpSuffix)
	}
}

// IsOnlySetUp reports whether the next start can move no client's write into a hidden file. A hidden log may be a store's, which does just that.
func IsOnlySetUp(home string) bool {
	setUp := SetUpAt(home)
	found, err := findKeptFile(home, func(path string, changed time.Time) bool {
		if isHidden(path) {
			return changed.After(setUp)
		}
		return !isLog(path)
	})
	return !found && err == nil
}

func isLog(path string) bool { return logName.MatchString(path[strings.LastIndex(path, "/")+1:]) }

// findKeptFile reports whether a home has a kept file that counts. The error says that some part of it could not be read.
func findKeptFile(home string, counts func(path string, changed time.Time) bool) (found bool, unread error) {
	_ = fs.WalkDir(os.DirFS(home), ".", func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		switch {
		case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR):
		case err != nil:
			unread = err
		case entry.IsDir() && slices.Contains(caches, path):
			return fs.SkipDir
		case slices.Contains(caches, path) || strings.HasSuffix(path, ".pid") || info.Size() == 0 && isHidden(path):
		case entry.Type().IsRegular() && counts(path, time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix())):
			found = true
			return fs.SkipAll
		}
		return nil
	})
	return found, unread
}

func isHidden(path string) bool {
	return strings.HasPrefix(path, ".") && !strings.HasPrefix(path, ".local/share/")
}
