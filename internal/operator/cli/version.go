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

// dataFormat is the layout of a node's data folder. A version that writes anything there that this one would misread
// must first leave an empty file called format-2.
const dataFormat = 1

// release is set by the linker, in packages.
var release string

func version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return cmp.Or(release, info.Main.Version, "unknown")
	}
	return cmp.Or(release, "unknown")
}

func (a *app) versionCommand() *cobra.Command {
	return command("version", "Show the version, and what it can talk to", func(context.Context, []string) error {
		protocols := []string{wire.HostLink, wire.LeaderLink, wire.Swarm, wire.Raft, wire.Guard, wire.Upload}
		return a.tell(map[string]any{"version": version(), "protocols": protocols, "data_format": dataFormat},
			"fleetwave %s, built with %s\nProtocols: %s\nData format: %d",
			version(), runtime.Version(), strings.Join(protocols, " "), dataFormat)
	})
}

// checkFormat keeps a node that has been downgraded from taking newer files for damaged ones, and replacing them.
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
