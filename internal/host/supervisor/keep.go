package supervisor

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// An absolute run.data may lie among Fleetwave's own files. This file keeps it from being deleted with them.

// machineRoot is above the package's folders. Tests move it.
var machineRoot = "/"

// purgedFolders are those in which deploy/debian/postrm deletes files. It spares every folder that a link in keptLinks leads to.
var purgedFolders = []string{"etc/fleetwave", "var/lib/fleetwave/agent", "var/lib/fleetwave/builder", "var/lib/fleetwave/controller",
	"var/lib/fleetwave/relay", "var/lib/fleetwave/store"}

const keptLinks = "var/lib/fleetwave/kept"

// sweptFolders are those in which a running role deletes what it does not need, by the file that marks a data folder as that role's.
var sweptFolders = map[string][]string{
	"agent.lock":      {"agents", "builds", "memory"},
	"builder.lock":    {"build-tmp", "services"},
	"fleetwave-store": {"builds", "logs"},
	"raft/log.db":     {"raft/damaged", "raft/snapshots"},
}

// keepFromPurge records a folder that a purge of the package might otherwise delete. The folder need not exist yet.
func keepFromPurge(dir string) error {
	for _, name := range purgedFolders {
		purged, err := filepath.EvalSymlinks(filepath.Join(machineRoot, name))
		if err != nil {
			purged = filepath.Join(machineRoot, name)
		}
		if !isWithin(dir, purged) {
			continue
		}
		link := filepath.Join(machineRoot, keptLinks, fmt.Sprintf("%.16x", sha256.Sum256([]byte(dir))))
		if target, _ := os.Readlink(link); target == dir {
			return nil
		}
		if err = atomicfile.MkdirAll(filepath.Dir(link), 0o700); err == nil {
			err = os.Symlink(dir, link)
		}
		switch {
		case errors.Is(err, fs.ErrPermission) && os.Geteuid() != 0:
			return nil // The package's agent runs as root, so this one was installed in another way.
		case err != nil && !errors.Is(err, fs.ErrExist):
			return fmt.Errorf("cannot record that a purge must spare %s: %w", dir, err)
		}
		return atomicfile.SyncDir(filepath.Dir(link))
	}
	return nil
}

// refuseSwept returns an error if a role on this machine may delete a folder in its ordinary work.
func refuseSwept(dir string) error {
	for above := filepath.Dir(dir); ; above = filepath.Dir(above) {
		for mark, names := range sweptFolders {
			for _, name := range names {
				swept := filepath.Join(above, name)
				if isWithin(dir, swept) && isFile(filepath.Join(above, mark)) {
					return fmt.Errorf("%s is in %s, where Fleetwave deletes what it does not need: choose another folder, and move any files there", dir, swept)
				}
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
