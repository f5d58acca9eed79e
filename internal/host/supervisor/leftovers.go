package supervisor

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/filelock"
)

// What agents and killed supervisors leave among the run folders would stay until a reboot, once their data folder has been deleted.

// keptFor is how long a link or a record may lead nowhere. Its agent may have other mounts than this process, and have yet to start a program.
const keptFor = time.Hour

// RemoveDeadRecords removes the run folders that have no supervisor, no process and no service's folder. In a container it does nothing,
// since a program that cannot be seen from there may be running.
func RemoveDeadRecords() {
	if contain.SeesAllProcesses() {
		removeDeadRecords(runParent())
	}
}

func removeDeadRecords(parent string) {
	old := slices.DeleteFunc(headsIn(parent), func(h head) bool { return !isOld(filepath.Join(h.runDir, recordName)) })
	if len(old) == 0 {
		return
	}
	// Only its mark shows a program of another namespace, where processes have other numbers, and cgroups other paths.
	inUse, complete := contain.OwnersInUse()
	for _, h := range old {
		if complete && !inUse[h.Owner] && isGone(h.Dir) && readRecord(h.runDir).isOfNoProcess() {
			removeUnlessInUse(h.runDir)
		}
	}
}

// isOfNoProcess is false of a record that could not be read.
func (r *record) isOfNoProcess() bool {
	return r.Dir != "" && !slices.ContainsFunc(append(r.Stopping, r.Serving), func(p *programRecord) bool {
		return p != nil && !contain.IsEmpty(p.Container.Container())
	})
}

// removeUnlessInUse spares an old run folder that has a supervisor, or has had one since it was looked at.
func removeUnlessInUse(runDir string) {
	dir, err := os.Open(runDir)
	if err != nil {
		return
	}
	defer dir.Close()
	if filelock.TryLock(dir) != nil {
		return
	}
	if isOld(filepath.Join(runDir, recordName)) {
		_ = os.RemoveAll(runDir)
	}
	_ = filelock.Unlock(dir)
}

// RemoveIdleLinks removes the links that agents have put at a RunPath, to find their programs from another data folder. A link is idle if
// no supervisor is within that subfolder of its target, and the target has just been drained, or is gone.
func RemoveIdleLinks(subfolder, drained string) {
	parent, busy := runParent(), map[string]bool{}
	entries, _ := os.ReadDir(parent)
	for _, h := range headsIn(parent) {
		busy[filepath.Dir(h.Dir)] = true
	}
	for _, entry := range entries {
		link := filepath.Join(parent, entry.Name())
		target, err := os.Readlink(link)
		if err != nil || busy[filepath.Join(target, subfolder)] {
			continue
		}
		if target == drained || isOld(link) && isGone(target) {
			_ = os.Remove(link)
		}
	}
}

func isOld(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && time.Since(info.ModTime()) > keptFor
}

func isGone(path string) bool {
	_, err := os.Lstat(path)
	return os.IsNotExist(err)
}
