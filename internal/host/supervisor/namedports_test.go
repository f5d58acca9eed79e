package supervisor

import (
	"net/http"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/proxy"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestANamedPortsHTTPFrontKeepsConnectionsAlive(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	address := r.addNamedPort("rpc")
	r.run.Ports["rpc"].Http = true
	r.serve(append([]string{"sh", "-c", `PORT=$PORT_RPC "$@" & exec "$@"`, "sh"}, supervisortest.Command("v1")...))
	transport := new(http.Transport)
	defer transport.CloseIdleConnections()
	answer, err := (&http.Client{Transport: transport}).Get("http://" + address)
	if err != nil {
		t.Fatal(err)
	}
	if answer.Body.Close(); answer.Close {
		t.Error("the answer ends its connection")
	}
}

func TestAProgramWithANamedTCPPortIsNotKilledToMakeRoom(t *testing.T) {
	run := &api.Run{Front: api.Run_FRONT_HTTP, Ports: map[string]*api.Port{"jobs": {Listen: ":9000"}}}
	s := new(supervisor)
	for range 4 {
		p := newProgram(&api.StartProgram{Release: &api.Release{Run: run}}, 0)
		defer p.endGrace(nil)
		p.status.Phase, p.status.ReadyNs, p.backend = api.Program_PHASE_DRAINING, 1, proxy.NewBackend("", run)
		s.programs = append(s.programs, p)
	}
	if s.boundDraining(run); s.programs[0].doomed {
		t.Error("it is to be killed, although its work on that port cannot be seen")
	}
}
