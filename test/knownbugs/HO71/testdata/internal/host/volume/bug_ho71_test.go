package volume

import (
	"os"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAToolsSettingsDoNotMakeSwitchesPause(t *testing.T) {
	k := newKeeper(t)
	do(t, os.WriteFile(openHome(t, k)+"/.toolrc", []byte("colour = yes"), 0o600))
	if found, _ := k.Find("db", &api.Run{}, false); found.HomeInUse {
		t.Error("the old program would be stopped first")
	}
}
