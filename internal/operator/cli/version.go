package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// dataFormat numbers the layout of a node's data folder. A node marks its folder with an empty file that is named for
// the number, such as format-2. A version that writes files which an earlier one would misread must raise it.
const dataFormat = 2

// formatOneFolders has a folder that each role made in format 1, which had no mark.
var formatOneFolders = []string{"raft", "witness", "services", "builds"}

// release is the version of a packaged binary. deploy/debian/build sets it through the linker.
var release string

// Version returns the version of this binary.
func Version() string { return version() }

func version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return cmp.Or(release, info.Main.Version, "unknown")
	}
	return cmp.Or(release, "unknown")
}

func (a *app) versionCommand() *cobra.Command {
	return command("version", "Show the version, the protocols and the data format", func(context.Context, []string) error {
		protocols := []string{wire.HostLink, wire.LeaderLink, wire.Swarm, wire.Raft, wire.Guard, wire.Upload, wire.Download}
		return a.showf(map[string]any{"version": version(), "protocols": protocols, "data_format": dataFormat},
			"fleetwave %s, built with %s\nProtocols: %s\nData format: %d",
			version(), runtime.Version(), strings.Join(protocols, " "), dataFormat)
	})
}

// claimFormat marks a new data folder with this version's format, and refuses a folder of any other format. The node
// would otherwise take the files there for damaged ones, and replace them.
func claimFormat(dataDir string, role api.Role) error {
	entries, _ := os.ReadDir(dataDir) // If the folder cannot be used, marking it fails below.
	found := 0
	for _, entry := range entries {
		var format int
		if _, err := fmt.Sscanf(entry.Name(), "format-%d", &format); err != nil && slices.Contains(formatOneFolders, entry.Name()) {
			format = 1
		}
		found = max(found, format)
	}
	switch {
	case found == dataFormat:
		return nil
	case found > dataFormat:
		return fmt.Errorf("%s has format %d, and this version reads %d: run the newer Fleetwave again, or empty the folder",
			dataDir, found, dataFormat)
	case found > 0:
		return fmt.Errorf("%s has format %d, which this version cannot read: run the older Fleetwave again, "+
			"or create the fleet anew with empty data folders", dataDir, found)
	}
	perm := os.FileMode(0o755) // Programs and builds that run as other users must be able to reach their files.
	if role == api.Role_ROLE_CONTROLLER {
		perm = 0o700
	}
	if err := atomicfile.MkdirAll(dataDir, perm); err != nil {
		return err
	}
	return atomicfile.WriteFile(filepath.Join(dataDir, fmt.Sprint("format-", dataFormat)), nil, 0o644)
}
