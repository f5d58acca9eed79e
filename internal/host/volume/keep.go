package volume

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// An absolute run.data may lie among Fleetwave's own files. This file keeps it from being deleted with them.

// machineRoot is above the package's folders. Tests move it.
var machineRoot = "/"

// purgedFolders are those in which deploy/debian/postrm deletes files. It spares every folder that a link in keptLinks leads to.
var purgedFolders = []string{"etc/fleetwave", "var/lib/fleetwave/agent", "var/lib/fleetwave/builder", "var/lib/fleetwave/controller",
	"var/lib/fleetwave/relay", "var/lib/fleetwave/store"}

const keptLinks = "var/lib/fleetwave/kept"

// sweptPaths match what a running role may delete in its data folder, by the file that marks a folder as that role's.
// A store deletes the files in logs, but not those in a folder there.
var sweptPaths = map[string]*regexp.Regexp{
	"agent.lock":      regexp.MustCompile(`^(agents|memory)/|` + cachedBuilds),
	"builder.lock":    regexp.MustCompile(`^(build-tmp|services)/`),
	"fleetwave-store": regexp.MustCompile(`^logs/$|` + cachedBuilds),
	"raft/log.db":     regexp.MustCompile(`^raft/(damaged|snapshots)/`),
}

// cachedBuilds matches a cache of builds, and the only names that it deletes.
const cachedBuilds = `^builds/($|[0-9a-f]{64}(\.mirror)?/|trash-[A-Z2-7]{26,}/)`

// keepFromPurge records a folder that a purge of the package might otherwise delete. The folder need not exist yet.
// If it does, a disk that takes no record is no error: to stop the service would not make its files any safer.
func keepFromPurge(dir string) error {
	if isWithin(dir, onThisMachine(keptLinks)) {
		return fmt.Errorf("%s is Fleetwave's own: choose another folder", onThisMachine(keptLinks))
	}
	if err := recordKept(dir); err != nil {
		if _, missing := os.Lstat(dir); missing != nil {
			return fmt.Errorf("cannot record that a purge must spare %s: %w", dir, err)
		}
	}
	return nil
}

// onThisMachine returns the real path of one of the package's folders, which need not exist.
func onThisMachine(name string) string {
	path := filepath.Join(machineRoot, name)
	resolved, _ := contain.FollowTrustedLinks(path)
	return cmp.Or(resolved, path)
}

func recordKept(dir string) error {
	for _, name := range purgedFolders {
		if !isWithin(dir, onThisMachine(name)) {
			continue
		}
		link := filepath.Join(machineRoot, keptLinks, fmt.Sprintf("%.16x", sha256.Sum256([]byte(dir))))
		if target, _ := os.Readlink(link); target == dir {
			return nil
		}
		err := atomicfile.MkdirAll(filepath.Dir(link), 0o700)
		if err == nil {
			err = os.Symlink(dir, link)
		}
		switch {
		case errors.Is(err, fs.ErrPermission) && os.Geteuid() != 0:
			return nil // The package's agent runs as root, so this one was installed in another way.
		case err != nil && !errors.Is(err, fs.ErrExist):
			return err
		}
		return atomicfile.SyncDir(filepath.Dir(link))
	}
	return nil
}

// refuseSwept returns an error if a role on this machine may delete a folder in its ordinary work.
func refuseSwept(dir string) error {
	for above := filepath.Dir(dir); ; above = filepath.Dir(above) {
		within, _ := filepath.Rel(above, dir)
		for name, swept := range sweptPaths {
			if mark := filepath.Join(above, name); swept.MatchString(within+"/") && isFile(mark) {
				return fmt.Errorf("%s is where Fleetwave deletes what it does not need, to judge by %s: choose another folder, and move any files there", dir, mark)
			}
		}
		if above == filepath.Dir(above) {
			return nil
		}
	}
}

func isWithin(path, folder string) bool { return strings.HasPrefix(path+"/", folder+"/") }

func isFile(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode().IsRegular()
}
