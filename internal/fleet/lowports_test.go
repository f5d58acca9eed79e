package fleet

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAContainerIsRefusedAPortThatItCouldNotOpen(t *testing.T) {
	for _, c := range []struct {
		port    uint32
		user    string
		refused bool
	}{{80, "", true}, {80, "root", false}, {1024, "", false}} {
		run := &api.Run{Runtime: api.Run_RUNTIME_CONTAINER, Replace: api.Run_REPLACE_STOP_FIRST, Port: c.port, User: c.user}
		if err := checkPorts(run); (err != nil) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
