package supervisor

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

func TestAStarterWhosePermitHasRunOutWaitsForOneThatHasNot(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.Command = []string{"sleep", "600"}
	id := r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_Start{Start: &api.StartProgram{
		Program: 1, Release: &api.Release{Run: r.run}, ByNs: int64(clock.Boot()), Renewable: true, Dir: r.build,
		StartTimeoutMs: r.run.Health.StartTimeoutMs,
	}}})
	for _, ends := range []time.Duration{clock.Boot(), longPermit()} {
		supervisortest.Eventually(t, "it awaits a permit", func() bool { return r.fresh(id).AwaitsPermit })
		if strings.Contains(r.log(), "started as process") || !r.fresh(id).Preparing {
			t.Fatal("it has started without a permit")
		}
		r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_Renew{Renew: &api.RenewPermit{Program: id, ByNs: int64(ends)}}})
	}
	if r.await(id, api.Program_PHASE_READY).Preparing {
		t.Error("it is ready, and still said to be in preparation")
	}
}

func TestAProgramThatAsksForMoreTimeGetsIt(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	r.run.Health.StartTimeoutMs = 5000
	asking := r.start(supervisortest.Command("asking", supervisortest.AsksForTime, supervisortest.WaitsForFile))
	r.awaitLog("asking is starting")
	r.awaitFault(r.start(supervisortest.Command("silent", supervisortest.WaitsForFile)), api.Program_FAULT_NEVER_READY, "within 5s")
	r.touch("go")
	r.await(asking, api.Program_PHASE_READY)
	r.switchBy(longPermit(), asking)
	r.expect("/self", "LISTEN_FDNAMES=")
}
