package supervisor

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestARedirectIsNoFaultOnceTheReleaseHasSucceeded(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.candidate = true
	p := r.serve(supervisortest.Command("v1"))
	r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_Accept{Accept: p.Id}})
	r.expect("/move", "")
	supervisortest.Eventually(t, "the redirect is seen", func() bool { return r.program(p.Id).Unchecked || !r.program(p.Id).Healthy })
	if now := r.fresh(p.Id); now.Fault != api.Program_FAULT_UNSPECIFIED {
		t.Errorf("it %s", now.Why)
	}
}
