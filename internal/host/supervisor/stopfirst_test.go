package supervisor

import (
	"bufio"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

func (r *rig) makeWayBy(permitEnds time.Duration, id uint64) {
	r.Helper()
	r.order(&api.SupervisorOrder{
		Order:   &api.SupervisorOrder_Stop{Stop: id},
		MakeWay: &api.MakeWay{ByNs: int64(permitEnds), HoldClientsMs: time.Minute.Milliseconds()},
	})
}

func TestNoProgramMakesWayAfterThePermitHasEnded(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	p := r.serve(supervisortest.Command("v1"))
	if r.makeWayBy(clock.Boot(), p.Id); r.program(p.Id).GetPhase() != api.Program_PHASE_SERVING {
		t.Fatal("the program was stopped")
	}
}

func TestClientsWaitLongerForAStopFirstReplacementThanAfterACrash(t *testing.T) {
	eachFront(t, func(r *rig) {
		p := r.serve(supervisortest.Command("v1"))
		r.makeWayBy(longPermit(), p.Id)
		r.await(p.Id, forgotten)

		conn := mustDial(r)
		fmt.Fprint(conn, "POST / HTTP/1.1\r\nHost: service\r\nContent-Length: 1\r\n\r\n!")
		time.Sleep(fleet.HoldClients + 2*time.Second) // the time that the new program takes to start
		r.serve(supervisortest.Command("v2"))
		_ = conn.SetDeadline(time.Now().Add(supervisortest.Patience))
		if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || response.StatusCode != http.StatusOK {
			r.Fatalf("the client that waited got %v, %v", response, err)
		}
	})
}

func TestAnEndlessAnswerLeavesAStopFirstRollbackHalfOfItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newProgram(&api.StartProgram{Release: &api.Release{Run: &api.Run{Front: api.Run_FRONT_HTTP, DrainMs: time.Hour.Milliseconds()}}}, 0)
		defer p.endGrace(nil)
		began := time.Now()
		p.hurryClients(p.patienceInAPause())
		if wait.Sleep(p.requestTime, time.Hour); time.Since(began) < 3*time.Minute || time.Since(began) > 5*time.Minute {
			t.Errorf("requests were waited for during %v", time.Since(began))
		}
	})
}
