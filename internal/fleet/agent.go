package fleet

import (
	"strings"
	"time"

	"golang.org/x/mod/semver"

	"github.com/fleetwave/fleetwave/api"
)

// AgentService is the service whose program is the agent itself. No service file may take the name, and only admins may give
// orders about it.
const AgentService = "fleetwave-agent"

// A build of AgentService has one of these two files.
const (
	// AgentVersionFile holds the version of the build's binaries.
	AgentVersionFile = "version"
	// AgentInstalledFile makes a build stand for whatever agent is installed on each host. The first upgrade is rolled back to one.
	AgentInstalledFile = "installed"
)

// AgentBinary is the file in a build of AgentService that hosts with this processor run. Processors have Go's names.
func AgentBinary(processor string) string { return "fleetwave-" + processor }

// AgentSpec returns the settings of AgentService. Hosts ignore its run section, which therefore never changes.
func AgentSpec(wavesPercent []float64, bake time.Duration) *api.Service {
	return &api.Service{
		Name:   AgentService,
		Run:    &api.Run{Command: []string{"fleetwave", "agent"}},
		Policy: &api.Policy{WavesPercent: wavesPercent, BakeMs: bake.Milliseconds()},
	}
}

// IsNewer reports whether one version of Fleetwave is later than another. It takes semantic versions, with or without the v and
// with Debian's ~ for the dash. Any other version, such as that of a build from a checkout, is earlier than all of those.
func IsNewer(version, than string) bool {
	semantic := func(v string) string { return "v" + strings.Replace(strings.TrimPrefix(v, "v"), "~", "-", 1) }
	return semver.Compare(semantic(version), semantic(than)) > 0
}

// TooOld is the reason that a node is given when it is refused for its version.
const TooOld = "version 0.1.0 is no longer served"

// IsTooOld reports whether a binary that gives this version is the release 0.1.0, as a package or as a build of its commit. No
// order of versions can decide that, since a build from a checkout is earlier than every release.
func IsTooOld(version string) bool {
	const commit = "f3092f0"
	return strings.TrimPrefix(version, "v") == "0.1.0" || strings.Contains(version, commit)
}
