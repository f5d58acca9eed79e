package supervisor

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAHungProgramWithDataMakesWayInTheEnd(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.Data = "db"
	p := r.serve([]string{"sh", "-c", "trap '' TERM; echo hung; exec sleep 600"})
	r.awaitLog("hung")
	r.setDrain(p.Id, &api.Drain{Ms: 100})
	r.stop(p.Id)
	supervisortest.Eventually(r, "its drain is over", func() bool { return r.program(p.Id) == nil || r.program(p.Id).GetOverdue() })
	if r.program(p.Id) != nil {
		t.Error("it is waited for without limit")
	}
	r.setDrain(p.Id, &api.Drain{Ms: 100, Stated: true})
}
