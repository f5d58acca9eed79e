package agent

import (
	"os"
	"testing"

	"github.com/fleetwave/fleetwave/internal/host/portguard"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestTheAgentsPortIsClaimedAgainInANewTable(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("BPF needs root")
	}
	dir := t.TempDir()
	defer keepOwnPortsClaimed(t.Context(), dir, Config{Listen: ":7400"})()
	table, err := portguard.Open(dir) // as a supervisor does, in a folder that has been emptied
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	supervisortest.Eventually(t, "the port is claimed", func() bool { return portguard.HasLastingClaims(dir, portsOwner) })
}
