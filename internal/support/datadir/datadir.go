// Package datadir knows whose a data folder is. Each role deletes what it does not need in its folder, and some use the same names
// there, so they must be kept out of each other's. So must a program's own data.
package datadir

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/fleetwave/fleetwave/internal/support/filelock"
)

// An Owner is a role that has a data folder.
type Owner struct {
	// Mark is the file that tells its folder.
	Mark string

	name, folder string         // for messages
	earlyMark    string         // a pattern for what tells its folder while Mark is not there
	swept        *regexp.Regexp // matches what it may delete
}

// cachedBuilds matches a cache of builds, and the only names that it deletes.
const cachedBuilds = `^builds/($|[0-9a-f]{64}(\.mirror)?/|trash-[A-Z2-7]{26,}/)`

// These are the owners. A store deletes the files in logs, but not those in a folder there.
var (
	Agent = &Owner{
		Mark: "agent.lock", name: "agent", folder: "an agent's data folder",
		swept: regexp.MustCompile(`^(agents|memory)/|` + cachedBuilds),
	}
	Builder = &Owner{
		Mark: "builder.lock", earlyMark: "services/*/mirror.git", name: "builder", folder: "a builder's data folder",
		swept: regexp.MustCompile(`^(build-tmp|services)/`),
	}
	Store = &Owner{
		Mark: "fleetwave-store", name: "store", folder: "a store's folder",
		swept: regexp.MustCompile(`^logs/$|` + cachedBuilds),
	}
	Controller = &Owner{
		Mark: "raft/log.db", earlyMark: "raft", name: "controller", folder: "a controller's data folder",
		swept: regexp.MustCompile(`^raft/(damaged|snapshots)/`),
	}
	owners = []*Owner{Controller, Agent, Builder, Store}
)

// Owns reports whether a folder is this role's. If it has the marks of two that cannot share it, the one earlier in owners keeps it.
func (o *Owner) Owns(dir string) bool { return o.hasMarked(dir) && o.CheckFree(dir) == nil }

// CheckFree returns an error if a folder belongs to a role with which this one cannot share it.
func (o *Owner) CheckFree(dir string) error {
	for _, other := range owners {
		switch {
		case !other.hasMarked(dir):
		case o.mayShareWith(other):
			return nil
		default:
			return fmt.Errorf("%s is %s: give this %s a folder of its own", dir, other.folder, o.name)
		}
	}
	return nil
}

func (o *Owner) mayShareWith(other *Owner) bool {
	return o == other || (o == Builder && other == Store) || (o == Store && other == Builder)
}

func (o *Owner) hasMarked(dir string) bool {
	if _, err := os.Lstat(filepath.Join(dir, o.Mark)); err == nil || o.earlyMark == "" {
		return err == nil
	}
	found, _ := fs.Glob(os.DirFS(dir), o.earlyMark)
	return len(found) > 0
}

// Lock marks a folder, and keeps it for this process until the file is closed. It fails with filelock.ErrHeld if another has it.
func (o *Owner) Lock(dir string) (*os.File, error) {
	// Whoever can open a file can lock it, so the lock is not on the folder itself.
	lock, err := os.Open(filepath.Join(dir, o.Mark))
	if os.IsNotExist(err) { // Asking to create a file waits for a frozen disk, even if the file is there.
		lock, err = os.OpenFile(filepath.Join(dir, o.Mark), os.O_RDONLY|os.O_CREATE, 0o600)
	}
	if err != nil {
		return nil, fmt.Errorf("opening the data folder: %w", err)
	}
	if err := filelock.TryLock(lock); err != nil {
		lock.Close()
		return nil, fmt.Errorf("another %s is using %s (%w): stop it first, or give each a --data of its own", o.name, dir, err)
	}
	return lock, nil
}

// CheckNotSwept returns an error if a role on this machine may delete a folder in its ordinary work.
func CheckNotSwept(dir string) error {
	for above := filepath.Dir(dir); ; above = filepath.Dir(above) {
		within, _ := filepath.Rel(above, dir)
		for _, o := range owners {
			mark := filepath.Join(above, o.Mark)
			if !o.swept.MatchString(within + "/") {
				continue
			}
			if info, err := os.Lstat(mark); err == nil && info.Mode().IsRegular() {
				return fmt.Errorf("%s is where Fleetwave deletes what it does not need, to judge by %s: choose another folder, and move any files there", dir, mark)
			}
		}
		if above == filepath.Dir(above) {
			return nil
		}
	}
}
