package fleet

import (
	"time"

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
