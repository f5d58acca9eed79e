package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// Others hold 300 of some 500 threads. A sound program would have room, and this one takes threads until there are none.
func TestBugH18ALeakingBuildIsExcusedOnACrowdedHost(t *testing.T) {
	r := newLimitedRig(t, nil)
	r.crowd(500)
	memberships, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", r.supervisorPID()))
	_, cgroup, _ := strings.Cut(string(memberships), ":pids:")
	cgroup, _, _ = strings.Cut(cgroup, "\n")
	others := exec.Command("sh", "-c", `echo $$ >"$0" && for i in $(seq 300); do sleep 600 >&- & done`, "/sys/fs/cgroup/pids"+cgroup+"/cgroup.procs")
	others.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := others.Run(); err != nil {
		t.Skip(err)
	}
	defer syscall.Kill(-others.Process.Pid, syscall.SIGKILL)

	leaky := []string{"sh", "-c", "trap 'kill 0' EXIT; while :; do sleep 600 & done"}
	if p := r.await(r.start(leaky), api.Program_PHASE_ENDED); p.Fault == api.Program_FAULT_HOST {
		t.Errorf("the host is blamed: %s", p.Why)
	}
}
