package volume

import (
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"
)

// caches are the paths of a home at which tools put what they can make again.
var caches = []string{".cache", ".npm", ".config/go/telemetry", ".java/fonts", ".wget-hsts", ".rnd"}

// HasKeptFiles reports whether a home has anything that a program could lose. Outside its caches every file counts, except for a pid file and
// an empty one that is hidden or in a hidden folder: tools leave those as marks and locks.
// The folder .local/share is meant for data.
func HasKeptFiles(home string) bool { return HasKeptFilesSince(home, time.Time{}) }

// HasKeptFilesSince is HasKeptFiles for those that were written after some time.
func HasKeptFilesSince(home string, since time.Time) (found bool) {
	_ = fs.WalkDir(os.DirFS(home), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && slices.Contains(caches, path):
			return fs.SkipDir
		case slices.Contains(caches, path) || strings.HasSuffix(path, ".pid"):
		case entry.Type().IsRegular() && !isMark(path, entry) && !isOlder(entry, since):
			found = true
			return fs.SkipAll
		}
		return nil
	})
	return found
}

func isMark(path string, file fs.DirEntry) bool {
	info, err := file.Info()
	return err == nil && info.Size() == 0 && strings.HasPrefix(path, ".") && !strings.HasPrefix(path, ".local/share/")
}

func isOlder(file fs.DirEntry, than time.Time) bool {
	info, err := file.Info()
	return err == nil && info.ModTime().Before(than)
}
