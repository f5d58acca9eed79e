package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// dataFormat numbers the layout of a node's data folder. A later version that writes files which this one would
// misread must first create an empty file there, named for its own number, such as format-2.
const dataFormat = 1

// release is the version of a packaged binary. deploy/debian/build sets it through the linker.
var release string

func version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return cmp.Or(release, info.Main.Version, "unknown")
	}
	return cmp.Or(release, "unknown")
}

func (a *app) versionCommand() *cobra.Command {
	return command("version", "Show the version, the protocols and the data format", func(context.Context, []string) error {
		protocols := []string{wire.HostLink, wire.LeaderLink, wire.Swarm, wire.Raft, wire.Guard, wire.Upload}
		return a.showf(map[string]any{"version": version(), "protocols": protocols, "data_format": dataFormat},
			"fleetwave %s, built with %s\nProtocols: %s\nData format: %d",
			version(), runtime.Version(), strings.Join(protocols, " "), dataFormat)
	})
}

// checkFormat refuses a data folder that a newer version wrote. A downgraded node would otherwise take the newer
// files for damaged ones, and replace them.
func checkFormat(dataDir string) error {
	entries, _ := os.ReadDir(dataDir) // The role reports a folder that it cannot use.
	for _, entry := range entries {
		var format int
		if _, err := fmt.Sscanf(entry.Name(), "format-%d", &format); err == nil && format > dataFormat {
			return fmt.Errorf("%s has format %d, and this version reads %d: run the newer Fleetwave again, or empty the folder",
				dataDir, format, dataFormat)
		}
	}
	return nil
}
