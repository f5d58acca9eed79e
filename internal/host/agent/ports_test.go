package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fleetwave/fleetwave/internal/host/launcher"
)

func TestOnlyAnUpgradeOfAHostThatNeverKeptServicesApartInheritsTrust(t *testing.T) {
	data := t.TempDir()
	upgraded := Config{Launcher: &launcher.Client{Launch: launcher.Launch{Agent: agentOf("new", 2)}}}
	if inheritsTrust(data, Config{Launcher: new(launcher.Client)}) || !inheritsTrust(data, upgraded) {
		t.Error("an installed agent needs the flag, and one that an upgrade brings cannot be given it")
	}
	check(os.Mkdir(filepath.Join(data, portsDir), 0o700))
	check(os.WriteFile(filepath.Join(data, portsDir, "map"), nil, 0o600))
	if inheritsTrust(data, upgraded) {
		t.Error("a host that has lost its filter would run without it")
	}
}
