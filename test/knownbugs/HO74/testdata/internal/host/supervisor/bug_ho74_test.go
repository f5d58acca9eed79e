package supervisor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestARequestHasHalfOfALongDrainUnderStopFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newProgram(&api.StartProgram{Release: &api.Release{Run: &api.Run{Front: api.Run_FRONT_HTTP, DrainMs: 30 * 60_000}}}, 0)
		defer p.endGrace(nil)
		p.hurryClients(p.patienceInAPause())
		if time.Sleep(14 * time.Minute); p.requestTime.Err() != nil {
			t.Error("its requests are no longer waited for")
		}
	})
}
