package cli

import (
	"cmp"
	"context"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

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
		facts := map[string]any{"version": version(), "protocols": protocols, "data_format": dataFormat, "controller_data_format": controllerDataFormat}
		return a.showf(facts, "fleetwave %s, built with %s\nProtocols: %s\nData format: %d, and %d for controllers",
			version(), runtime.Version(), strings.Join(protocols, " "), dataFormat, controllerDataFormat)
	})
}
