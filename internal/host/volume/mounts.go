package volume

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// CheckMounts refuses a start while the disk of a writable mount is missing, and otherwise records on which disk each is. Such a folder is
// not the service's alone, and may rightly be empty, as one in /run is after a reboot. So nothing else is held against it.
func (k *Keeper) CheckMounts(service string, run *api.Run) error {
	for _, mount := range run.GetMounts() {
		path, writable := fleet.ParseMount(mount)
		if !writable {
			continue
		}
		file := filepath.Join(k.recordsDir(), "mounts", service, fmt.Sprintf("%.6x", sha256.Sum256([]byte(path))))
		known, _ := readRecord(file)
		dir, _ := filepath.EvalSymlinks(path)
		if now, _ := describe(dir); known != nil && !known.isSameFolder(now) && !isMountPoint(known.MountPoint) {
			return fmt.Errorf("run.mounts: %w", errLacks(known, "is on a disk that is not mounted", file))
		}
		if err := checkDisks(dir, known, file); err != nil {
			return fmt.Errorf("run.mounts: %w", err)
		}
		_ = recordFolder(dir, file) // A mount may be a single file, and a full disk must not keep the program from starting.
	}
	return nil
}
