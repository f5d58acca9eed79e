package supervisor

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func (r *rig) awaitReadiness(status int) {
	r.Helper()
	client := http.Client{Timeout: supervisortest.Patience, Transport: &http.Transport{DisableKeepAlives: true}}
	supervisortest.Eventually(r, "the readiness path answers "+http.StatusText(status), func() bool {
		response, err := client.Get("http://" + r.address + "/lb")
		return err == nil && response.Body.Close() == nil && response.StatusCode == status
	})
}

func TestTheReadinessPathFailsWhileTheProgramStillServes(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.Advertise = &api.Advertise{Path: "/lb", LeadMs: time.Hour.Milliseconds()}
	p := r.serve(supervisortest.Command("v1"))
	r.awaitReadiness(http.StatusOK)

	r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_AnnounceStop{AnnounceStop: p.Id}})
	r.awaitReadiness(http.StatusServiceUnavailable)
	r.expect("/", "v1")
	r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_CancelStop{CancelStop: p.Id}})
	r.awaitReadiness(http.StatusOK)

	_ = syscall.Kill(r.supervisorPID(), syscall.SIGTERM)
	r.awaitReadiness(http.StatusServiceUnavailable)
	r.expect("/", "v1")
	_ = syscall.Kill(int(p.Pid), syscall.SIGKILL) // With nothing serving, the test's end need not wait for the lead.
	r.await(p.Id, api.Program_PHASE_ENDED)
}

func TestAShutdownStopsTheProgramAfterTheLead(t *testing.T) {
	const lead = 500 * time.Millisecond
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.Advertise = &api.Advertise{Path: "/lb", LeadMs: lead.Milliseconds()}
	p, began := r.serve(supervisortest.Command("v1")), time.Now()
	_ = syscall.Kill(r.supervisorPID(), syscall.SIGTERM)
	if r.awaitDeath(int(p.Pid)); time.Since(began) < lead {
		t.Errorf("it was stopped after %v", time.Since(began))
	}
}
