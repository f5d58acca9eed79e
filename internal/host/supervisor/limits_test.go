package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/oci"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func newLimitedRig(t *testing.T, limits *api.Resources) *rig {
	if os.Geteuid() != 0 {
		t.Skip("limits need root")
	}
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.Limits = limits
	return r
}

func TestAProgramThatRunsOutOfMemoryIsReportedAsThat(t *testing.T) {
	r := newLimitedRig(t, &api.Resources{MemoryBytes: 64 << 20})
	r.awaitFault(r.start([]string{"tail", "/dev/zero"}), api.Program_FAULT_CRASHED, "ran out of memory (run.limits.memory is 64 MiB)")
	if p := r.awaitFault(r.start([]string{"sh", "-c", "kill -KILL $$"}), api.Program_FAULT_CRASHED, "SIGKILL"); strings.Contains(p.Why, "memory") {
		t.Errorf("another kill was reported as %q", p.Why)
	}
}

func TestAProgramCannotHaveTooManyProcesses(t *testing.T) {
	r := newLimitedRig(t, &api.Resources{Processes: 32})
	id := r.start([]string{"sh", "-c", "for i in $(seq 40); do sleep 600 & done; exit 1"})
	r.awaitFault(id, api.Program_FAULT_CRASHED, "ran out of processes")
}

func TestABusyProgramIsThrottled(t *testing.T) {
	r := newLimitedRig(t, &api.Resources{CpuMillis: 100})
	p := r.serve([]string{"sh", "-c", "while :; do :; done"})
	supervisortest.Eventually(t, "the kernel has held the program back", func() bool {
		memberships, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", p.Pid))
		for line := range strings.Lines(string(memberships)) {
			fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
			stat, _ := os.ReadFile(filepath.Join("/sys/fs/cgroup", fields[1], fields[2], "cpu.stat"))
			if _, count, ok := strings.Cut(string(stat), "nr_throttled "); ok && count[0] != '0' && strings.Contains(line, "fleetwave") {
				return true
			}
		}
		return false
	})
}

func TestServicesWhoseNamesCollideGetDifferentUsers(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	claim := func(service string) uint32 {
		id, err := claimIDs(&api.StartProgram{UsersDir: dir, Env: map[string]string{"FLEETWAVE_SERVICE": service}})
		if err != nil {
			t.Fatal(err)
		}
		return id
	}
	// Among 200 names, several hash to the same one of the 2,200 blocks.
	owners := map[uint32]string{}
	for i := range 200 {
		owners[claim(fmt.Sprint(i))] = fmt.Sprint(i)
	}
	for id, service := range owners {
		if again := claim(service); again != id || len(owners) != 200 {
			t.Fatalf("%s had user %d and then %d, and there are %d users", service, id, again, len(owners))
		}
	}
}

func TestAMissingRuncIsSaidPlainly(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	r := &rig{TB: t, dir: t.TempDir(), run: &api.Run{Runtime: api.Run_RUNTIME_CONTAINER, Front: api.Run_FRONT_NONE, Health: &api.Health{}}}
	r.connect()
	r.awaitFault(r.start(nil), api.Program_FAULT_HOST, oci.ErrNoRunc.Error())
	r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_Stop{Stop: 1}})
	r.disconnect()
	if err := Stop(t.Context(), r.dir); err != nil {
		t.Error(err)
	}
}
