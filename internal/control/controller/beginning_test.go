package controller

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

func TestARestartSetsTheClockBackBeforeNoShipsBeginning(t *testing.T) {
	t.Parallel()
	f := devtest.Start(t)
	admin := client.New(load(t, f.Admin()))
	admin.Patience = 3 * time.Minute
	begin := func() int64 {
		now, err := admin.GetKeyUse(t.Context(), &api.GetKeyUseRequest{Service: "web"})
		if err != nil {
			t.Fatal(err)
		}
		return now.FleetMs
	}
	time.Sleep(8 * time.Second) // The clock gets ahead of an idle log by more than an election takes.
	first, controllers := begin(), f.Of(api.Role_ROLE_CONTROLLER)
	for _, n := range controllers {
		f.Halt(n)
	}
	for _, n := range controllers {
		if err := f.Restart(n); err != nil {
			t.Fatal(err)
		}
	}
	if second := begin(); second < first {
		t.Errorf("a ship began at %d, and a later one at %d", first, second)
	}
}
