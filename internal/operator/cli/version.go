package cli

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// release is the version of a packaged binary. deploy/debian/build sets it through the linker.
var release = unreleased

// unreleased is later than every release before this series, and earlier than the series' own.
const unreleased = fleet.ReleaseSeries + ".0-dev"

// Version returns the version of this binary.
func Version() string { return version() }

func version() string {
	info, _ := debug.ReadBuildInfo()
	return fullVersion(release, info)
}

// fullVersion gives a build from a checkout its commit, so that later ones sort later. Binaries before 0.5 leave an empty release there.
func fullVersion(release string, info *debug.BuildInfo) string {
	if info == nil || release != "" && !strings.HasSuffix(release, "-dev") {
		return cmp.Or(release, "unknown")
	} else if release == "" {
		return cmp.Or(info.Main.Version, "unknown")
	}
	settings := map[string]string{}
	for _, s := range info.Settings {
		settings[s.Key] = s.Value
	}
	committed, err := time.Parse(time.RFC3339, settings["vcs.time"])
	if err != nil {
		return release
	}
	return fmt.Sprintf("%s.%s.g%.8s", release, committed.UTC().Format("20060102150405"), settings["vcs.revision"])
}

func (a *app) versionCommand() *cobra.Command {
	return command("version", "Show the version, the protocols and the data format", func(context.Context, []string) error {
		protocols := []string{wire.HostLink, wire.LeaderLink, wire.Swarm, wire.Raft, wire.Guard, wire.Upload, wire.Download}
		facts := map[string]any{"version": version(), "protocols": protocols, "data_format": dataFormat, "controller_data_format": controllerDataFormat}
		return a.showf(facts, "fleetwave %s, built with %s\nProtocols: %s\nData format: %d, and %d for controllers",
			version(), runtime.Version(), strings.Join(protocols, " "), dataFormat, controllerDataFormat)
	})
}
