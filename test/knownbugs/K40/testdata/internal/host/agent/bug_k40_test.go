package agent

import (
	"testing"

	"github.com/fleetwave/fleetwave/internal/host/launcher"
)

func TestBugK40AnUpgradedAgentNeedsNoConsentToLeaveServicesTogether(t *testing.T) {
	if inheritsTrust(t.TempDir(), Config{Launcher: &launcher.Client{Launch: launcher.Launch{Agent: agentOf("new", 2)}}}) {
		t.Error("it starts as if it had --trust-programs")
	}
}
