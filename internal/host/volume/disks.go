package volume

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// That a folder is a mount point does not show that its disk is there. A bind mount of that disk is made without it too, from the folder
// beneath. And the disk may belong further down. So the mounts of a writable folder, and those within it, are recorded beside it.

// disksSuffix is added to the name of the folder's record. That file counts only while the record is there.
const disksSuffix = ".disks"

// checkDisks returns an error if a folder lacks a mount that it had, and otherwise records those that it has.
func checkDisks(dir string, known *record, file string) error {
	now, err := describe(dir)
	table, unread := os.ReadFile("/proc/thread-self/mountinfo")
	if err != nil || unread != nil {
		return nil
	}
	var had map[string]string
	if text, err := os.ReadFile(file + disksSuffix); err == nil && known != nil && known.Path == dir {
		_ = json.Unmarshal(text, &had)
	}
	has := disksOf(now, string(table))
	for point, what := range had {
		isOwn := point == known.MountPoint
		// A mount point that has gone with its mount was never meant to last.
		if has[point] != what && (isOwn && point == now.MountPoint && !known.isSameFolder(now) || !isOwn && isWithin(point, dir) && isDir(point)) {
			return errLacks(known, "lacks the disk that was mounted at "+point, file)
		}
	}
	if text, _ := json.Marshal(has); !maps.Equal(has, had) && atomicfile.MkdirAll(filepath.Dir(file), 0o700) == nil {
		_ = atomicfile.WriteFile(file+disksSuffix, text, 0o600) // A full disk must not keep the program from starting.
	}
	return nil
}

var unescapeMount = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// disksOf returns, by mount point, what stays the same through a reboot: the kind of file system, and which of its folders is shown.
// It leaves out those within the folder that have no disk behind them, such as proc.
func disksOf(folder *record, mountinfo string) map[string]string {
	const rootField, pointField = 3, 4
	disks := map[string]string{}
	for line := range strings.Lines(mountinfo) {
		before, after, _ := strings.Cut(line, " - ")
		mount, system := strings.Fields(before), strings.Fields(after)
		if len(mount) <= pointField || len(system) < 2 {
			continue
		}
		point, kind, source := unescapeMount.Replace(mount[pointField]), system[0], system[1]
		hasDisk := !slices.Contains([]string{kind, "none", "shm"}, source) && kind != "squashfs"
		if point == folder.MountPoint || isWithin(point, folder.Path) && hasDisk {
			disks[point] = kind + " " + mount[rootField]
		}
	}
	return disks
}
