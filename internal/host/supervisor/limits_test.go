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

// crowd puts the rig's supervisor under a limit on processes, with the given number to spare.
func (r *rig) crowd(spare int) {
	memberships, _ := os.ReadFile("/proc/self/cgroup")
	_, own, _ := strings.Cut(string(memberships), ":pids:")
	own, _, _ = strings.Cut(own, "\n")
	cgroup, err := os.MkdirTemp(filepath.Join("/sys/fs/cgroup/pids", own), "crowded")
	if err != nil {
		r.Skip("this needs root, and the pids controller of cgroup v1")
	}
	set := func(dir, file string, value int) {
		_ = os.WriteFile(filepath.Join(dir, file), fmt.Append(nil, value), 0)
	}
	r.Cleanup(func() {
		supervisortest.Eventually(r, "the cgroup is removed", func() bool {
			pids, _ := os.ReadFile(cgroup + "/cgroup.procs")
			for pid := range strings.FieldsSeq(string(pids)) {
				set(filepath.Dir(cgroup), "cgroup.procs", number(r, pid))
			}
			return os.Remove(cgroup) == nil
		})
	})
	r.run.User = "no-such-user" // This starts the supervisor, and no program.
	r.awaitFault(r.start([]string{"true"}), api.Program_FAULT_HOST, "")
	r.run.User = ""
	set(cgroup, "cgroup.procs", r.supervisorPID())
	current, _ := os.ReadFile(cgroup + "/pids.current")
	set(cgroup, "pids.max", number(r, strings.TrimSpace(string(current)))+spare)
}

func TestAProgramThatOthersHaveLeftTooFewProcessesIsNotBlamed(t *testing.T) {
	r := newLimitedRig(t, nil)
	r.crowd(40)
	r.awaitFault(r.start([]string{"false"}), api.Program_FAULT_CRASHED, "status 1")
	// The program ends the processes that it got, so that the supervisor is not short of threads itself.
	greedy := []string{"sh", "-c", "trap 'kill 0' EXIT; for i in $(seq 50); do sleep 600 & done"}
	if p := r.awaitFault(r.start(greedy), api.Program_FAULT_HOST, "out of threads"); p.Ran {
		t.Error("it may be taken to have caused the shortage")
	}
}

func TestAProgramThatLeavesNoThreadsForItsHealthCommandIsUnhealthy(t *testing.T) {
	r := newLimitedRig(t, nil)
	r.crowd(300)
	r.run.Health.Command = []string{"true"}
	p := r.serve([]string{"sh", "-c", "for i in $(seq 220); do sleep 600 & done; echo leaked; wait"})
	supervisortest.Eventually(t, "it has its processes", func() bool { return strings.Contains(r.log(), "leaked") })
	r.touch("die") // A real shortage could hit the supervisor itself.
	supervisortest.Eventually(t, "it is unhealthy", func() bool { return r.program(p.Id).Fault == api.Program_FAULT_UNHEALTHY })
}

func TestAReleaseThatCrowdsItselfOutIsBlamed(t *testing.T) {
	r := newLimitedRig(t, nil)
	r.crowd(300)
	leaky := []string{"sh", "-c", "trap 'kill 0' EXIT; for i in $(seq 200); do sleep 600 & done; echo leaked; wait"}
	r.serve(leaky)
	supervisortest.Eventually(t, "it has its processes", func() bool { return strings.Contains(r.log(), "leaked") })
	r.awaitFault(r.start(leaky), api.Program_FAULT_CRASHED, "fork")
}
