package agent

import (
	"strings"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

// freezeSupervisor stops the supervisor with SIGSTOP, and returns its process id and that of the program that it serves.
func (r *rig) freezeSupervisor() (supervisor, program int) {
	program, supervisor = r.programPID(), r.supervisorPID()
	check(syscall.Kill(supervisor, syscall.SIGSTOP))
	r.Cleanup(func() { _ = syscall.Kill(supervisor, syscall.SIGCONT) })
	return supervisor, program
}

func (r *rig) awaitNoSupervisorAnswer(release *api.Release) {
	supervisortest.Eventually(r, "the host is unhealthy, and says why", func() bool {
		return !r.says(api.Fact_KIND_HEALTHY, release.Id) && strings.Contains(r.report().GetTrouble(), "supervisor does not answer")
	})
}

func TestAFrozenSupervisorMakesTheHostUnhealthyAndIsReplaced(t *testing.T) {
	r := newRig(t)
	v1 := r.serve("v1")
	supervisor, program := r.freezeSupervisor()
	r.awaitNoSupervisorAnswer(v1)
	r.await(api.Fact_KIND_HEALTHY, v1.Id)
	if got := supervisortest.Get(r.address, "/"); got != "v1" || supervisortest.Alive(supervisor) || r.programPID() != program {
		t.Fatalf("clients get %q; the old supervisor lives: %v; its program lives: %v",
			got, supervisortest.Alive(supervisor), supervisortest.Alive(program))
	}
}

func TestASupervisorThatFrozeBeforeItsAgentStartedIsReplaced(t *testing.T) {
	r := newRig(t)
	v1 := r.serve("v1")
	r.stopAgent(syscall.SIGKILL)
	supervisor, _ := r.freezeSupervisor()
	r.startAgent()
	r.await(api.Fact_KIND_HEALTHY, v1.Id)
	if got := supervisortest.Get(r.address, "/"); got != "v1" || supervisortest.Alive(supervisor) {
		t.Fatalf("clients get %q; the old supervisor lives: %v", got, supervisortest.Alive(supervisor))
	}
}

func TestASupervisorThatWakesInTimeKeepsItsProgram(t *testing.T) {
	r := newRig(t)
	v1 := r.serve("v1")
	supervisor, program := r.freezeSupervisor()
	r.awaitNoSupervisorAnswer(v1)
	check(syscall.Kill(supervisor, syscall.SIGCONT))
	if r.await(api.Fact_KIND_HEALTHY, v1.Id); r.programPID() != program {
		t.Fatal("the program was restarted")
	}
}
