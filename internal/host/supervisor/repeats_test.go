package supervisor

import (
	"fmt"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestOnlyACrashOnARequestThatTheFrontHasRepeatedIsNotTheBuilds(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	crashOnARequest := func(p *api.Program) {
		fmt.Fprint(mustDial(r), "GET /die HTTP/1.1\r\nHost: service\r\n\r\n")
		r.awaitFault(p.Id, api.Program_FAULT_CRASHED, "status 3")
	}
	crashOnARequest(r.serve(supervisortest.Command("v1")))
	second := r.startUnswitched(supervisortest.Command("v1"))
	r.switchBy(longPermit(), second.Id)
	if p := r.awaitFault(second.Id, api.Program_FAULT_HOST, "a request again"); !p.Ran {
		t.Error("such crashes would be excused without end")
	}
	crashOnARequest(r.serve(supervisortest.Command("v1")))
}
