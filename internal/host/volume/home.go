package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// homesName is the folder of homes, beside the services' named folders. No service can have this name.
const homesName = ".homes"

// HomeIn returns the path in a folder of users that is a user's home, or a link to it.
func HomeIn(usersDir string, id uint32) string {
	return filepath.Join(usersDir, fmt.Sprint(id, ".home"))
}

// findHome returns the home of a service's own user. Most services keep nothing there, so it never fails: if there is no lasting place,
// the home is in the agent's data folder.
func (k *Keeper) findHome(id uint32, idle bool) string {
	inData, recorded := HomeIn(UsersDir(k.DataDir), id), HomeIn(UsersDir(k.IdentityDir), id)
	first, _ := os.Readlink(recorded)
	home := first
	if !isDir(home) {
		home, _ = os.Readlink(inData)
	}
	if !isDir(home) {
		if home != "" {
			_ = os.Remove(inData) // It leads nowhere.
		}
		place, err := k.place()
		if err != nil || isDir(inData) && !idle {
			return inData
		}
		if home = filepath.Join(place, homesName, fmt.Sprint(id)); isDir(inData) {
			err = move(inData, home)
		} else {
			err = errors.Join(atomicfile.MkdirAll(home, 0o700), os.Lchown(home, int(id), int(id)))
		}
		if err != nil {
			return inData
		}
	}
	if first == "" { // Otherwise the first home's disk may yet come back.
		setLink(recorded, home)
	}
	setLink(inData, home)
	return home
}

// caches are the folders of a home in which tools put what they can make again.
var caches = []string{".cache", ".npm"}

// hasKeptFiles reports whether a home has any file outside its caches.
func hasKeptFiles(home string) (found bool) {
	_ = fs.WalkDir(os.DirFS(home), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && slices.Contains(caches, path):
			return fs.SkipDir
		case entry.Type().IsRegular():
			found = true
			return fs.SkipAll
		}
		return nil
	})
	return found
}
