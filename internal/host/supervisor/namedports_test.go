package supervisor

import (
	"net/http"
	"testing"

	"github.com/fleetwave/fleetwave/api"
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
