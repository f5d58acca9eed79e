package supervisor

import (
	"os"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAProgramWhoseBuildIsDeletedHasFailedThroughItsHost(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.touch("page")
	p := r.says("sleep 1; echo running", "running")
	if err := os.Remove(r.build + "/page"); err != nil {
		t.Fatal(err)
	}
	supervisortest.Eventually(r, "that is noticed", func() bool { return r.program(p.Id).GetFault() == api.Program_FAULT_HOST })
}
