package supervisor

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestBugX144ACandidateOnANarrowerAddressKeepsClientsFromAProgramThatInherits(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	port := supervisortest.Port(t)
	r.address = ":" + port
	r.serve(supervisortest.Command("v1"))
	r.address = "127.0.0.1:" + port
	id := r.start(supervisortest.Command("v2", supervisortest.NeverReady))
	r.awaitLog("v2 is starting")
	conn := mustDial(r)
	defer conn.Close()
	r.stop(id)
	r.await(id, forgotten)
	r.ask(conn, "/")
}
