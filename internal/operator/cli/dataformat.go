package cli

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// These number the layouts of nodes' data folders. A node marks its folder with an empty file that is named for the number, such as
// format-2. A version that writes files which an earlier one would misread must raise it.
const (
	dataFormat           = 2
	controllerDataFormat = 3
	// commandLogFormat is that of a controller whose log holds commands, which migrator turns into records.
	commandLogFormat = 2
	migrator         = "fleetwave-migrate"
)

// otherRolesFiles has a file that an agent, a builder and a store each make.
var otherRolesFiles = []string{"agent.lock", "builder.lock", "fleetwave-store"}

func formatMark(dataDir string, format int) string {
	return filepath.Join(dataDir, fmt.Sprint("format-", format))
}

// claimFormat marks a new data folder with this version's format, and refuses a folder of any other format. The node
// would otherwise take the files there for damaged ones, and replace them. A folder that was emptied under its node has files and no mark.
func claimFormat(dataDir string, role api.Role) error {
	wanted, perm := dataFormat, os.FileMode(0o755) // Programs and builds that run as other users must be able to reach their files.
	if err := checkNotShared(dataDir, role); err != nil {
		return err
	}
	if role == api.Role_ROLE_CONTROLLER {
		if err := migrateCommandLog(dataDir); err != nil {
			return err
		}
		wanted, perm = controllerDataFormat, 0o700
	}
	entries, _ := os.ReadDir(dataDir) // If the folder cannot be used, marking it fails below.
	found := 0
	for _, entry := range entries {
		var format int
		_, _ = fmt.Sscanf(entry.Name(), "format-%d", &format)
		found = max(found, format)
	}
	switch {
	case found == wanted:
		return nil
	case found > wanted:
		return fmt.Errorf("%s has format %d, and this version reads %d: run the newer Fleetwave again, or empty the folder",
			dataDir, found, wanted)
	case found > 0:
		return fmt.Errorf("%s has format %d, which this version cannot read: run the older Fleetwave again, "+
			"or create the fleet anew with empty data folders", dataDir, found)
	}
	if err := atomicfile.MkdirAll(dataDir, perm); err != nil {
		return err
	}
	return atomicfile.WriteFile(formatMark(dataDir, wanted), nil, 0o644)
}

// checkNotShared keeps a controller and a node of another role out of each other's folders. Their formats differ, so each would take
// the other's mark for that of another version.
func checkNotShared(dataDir string, role api.Role) error {
	has := func(name string) bool {
		_, err := os.Lstat(filepath.Join(dataDir, name))
		return err == nil
	}
	isControllers := has("raft")
	switch {
	case role != api.Role_ROLE_CONTROLLER && isControllers:
		return fmt.Errorf("%s is a controller's data folder: give this node a --data of its own", dataDir)
	case role == api.Role_ROLE_CONTROLLER && !isControllers && slices.ContainsFunc(otherRolesFiles, has):
		return fmt.Errorf("%s is another node's data folder: give this controller a --data of its own", dataDir)
	}
	return nil
}

// migrateCommandLog converts a controller's folder, or finishes doing so, if it has the mark of commandLogFormat.
func migrateCommandLog(dataDir string) error {
	mark := formatMark(dataDir, commandLogFormat)
	if _, err := os.Stat(mark); err != nil {
		return nil
	}
	if logs, _ := fs.Glob(os.DirFS(dataDir), "raft*"); len(logs) == 0 {
		return os.Remove(mark) // The controller never ran.
	}
	self, _ := os.Executable()
	tool, err := exec.LookPath(filepath.Join(filepath.Dir(self), migrator))
	if err != nil {
		tool, err = exec.LookPath(migrator)
	}
	if err != nil {
		return fmt.Errorf("%s holds the log of an earlier version, which only %s can convert: put that beside %s or on the PATH, "+
			"and start this controller again. It is in the package and among a release's files, and `make build` makes it in a clone",
			dataDir, migrator, self)
	}
	fmt.Fprintf(os.Stderr, "Converting the log in %s with %s.\n", dataDir, tool)
	output, err := exec.Command(tool, "--", dataDir).CombinedOutput()
	if err != nil {
		return fmt.Errorf("converting the log, which is unharmed: %w: %s", err, bytes.TrimSpace(output))
	}
	fmt.Fprintf(os.Stderr, "%s", output)
	return nil
}
