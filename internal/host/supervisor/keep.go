package supervisor

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/mountview"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// An absolute run.data may lie among Fleetwave's own files. This file keeps it from being deleted with them.

// machineRoot is above the package's folders. Tests move it.
var machineRoot = "/"

// purgedFolders are those in which deploy/debian/postrm deletes files. It spares every folder that a link in keptLinks leads to.
var purgedFolders = []string{"etc/fleetwave", "var/lib/fleetwave/agent", "var/lib/fleetwave/builder", "var/lib/fleetwave/controller",
	"var/lib/fleetwave/relay", "var/lib/fleetwave/store"}

const keptLinks = "var/lib/fleetwave/kept"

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
	resolved, _ := mountview.FollowTrustedLinks(path)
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

func isWithin(path, folder string) bool { return strings.HasPrefix(path+"/", folder+"/") }
