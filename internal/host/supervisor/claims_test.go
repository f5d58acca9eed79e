package supervisor

import (
	"os"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestTheServingProgramsPortStaysClaimedThroughAnAbortedChange(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("BPF needs root")
	}
	r := newRig(t, api.Run_FRONT_TCP)
	r.portsDir = r.build + "/../ports"
	r.serve(supervisortest.Command("v1"))
	_, served, _ := strings.Cut(r.address, ":")
	r.address = supervisortest.Address()
	r.stop(r.startUnswitched(supervisortest.Command("v2")).Id)
	supervisortest.Eventually(t, "only the served port is claimed", func() bool {
		claimed, _ := os.ReadFile(r.portsDir + "/.ports")
		return string(claimed) == served+"\n"
	})
}

func TestASuccessorKeepsADrainingProgramsPort(t *testing.T) {
	r := newDataRig(t, api.Run_FRONT_TCP)
	old := r.serve(supervisortest.Command("v1", supervisortest.IgnoresSIGTERM))
	port := readRecord(runDirOf(r.dir)).Serving.Port
	next := r.serve(supervisortest.Command("v2"))
	r.await(old.Id, api.Program_PHASE_DRAINING)
	r.killSupervisor()
	r.awaitAdoption(next)
	if lock, err := lockPort(port); err == nil {
		lock.Close()
		t.Error("its port is free")
	}
}
