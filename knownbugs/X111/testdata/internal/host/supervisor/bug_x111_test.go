package supervisor

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestBugX111AWiderAddressResetsAClientThatWaitsForAProgramThatInherits(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	port := supervisortest.Port(t)
	r.address = "127.0.0.1:" + port
	old := r.serve(supervisortest.Command("v1"))
	r.makeWayBy(longPermit(), old.Id)
	r.await(old.Id, forgotten)
	waiting := mustDial(r)
	defer waiting.Close()
	r.address = ":" + port
	r.serve(supervisortest.Command("v2"))
	r.ask(waiting, "/")
}
