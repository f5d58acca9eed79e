package agent

import (
	"os"
	"path/filepath"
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
	r.Cleanup(func() { r.seen.Signal(supervisor, syscall.SIGCONT) })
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
	if got := supervisortest.Get(r.address, "/"); got != "v1" || r.seen.Alive(supervisor) || r.programPID() != program {
		t.Fatalf("clients get %q; the old supervisor lives: %v; its program lives: %v",
			got, r.seen.Alive(supervisor), r.seen.Alive(program))
	}
}

func TestASupervisorThatFrozeBeforeItsAgentStartedIsReplaced(t *testing.T) {
	r := newRig(t)
	v1 := r.serve("v1")
	r.stopAgent(syscall.SIGKILL)
	supervisor, _ := r.freezeSupervisor()
	r.startAgent()
	r.await(api.Fact_KIND_HEALTHY, v1.Id)
	if got := supervisortest.Get(r.address, "/"); got != "v1" || r.seen.Alive(supervisor) {
		t.Fatalf("clients get %q; the old supervisor lives: %v", got, r.seen.Alive(supervisor))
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

func TestAnAgentWithAnotherDataFolderStopsTheProgramsOfTheFormer(t *testing.T) {
	for name, leave := range map[string]func(string) error{"kept": func(string) error { return nil }, "removed": os.RemoveAll} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			former, next := t.TempDir(), t.TempDir()
			t.Cleanup(func() { check(StopPrograms(former)) })
			r := newRigOn(t, former)
			r.serve("v1")
			program := r.programPID()
			r.stopAgent(syscall.SIGTERM)
			check(leave(former))
			r.data = next
			r.startAgent()
			r.relay.await(t, "a report", func() bool { return r.relay.report != nil })
			if r.seen.Alive(program) {
				t.Error("the program runs on, out of the agent's reach")
			}
		})
	}
}

func TestADataFolderThatHasBeenRemovedIsInUseWhileItsProgramsRun(t *testing.T) {
	r := newRig(t)
	r.serve("v1")
	r.stopAgent(syscall.SIGTERM)
	r.freezeSupervisor() // It would soon notice, and exit.
	check(os.RemoveAll(r.data))
	if !UsesFolder(r.data) {
		t.Error("drain would leave the program running")
	}
}

func TestAServiceThatLeavesAHostWhileThatIsOffGivesUpItsPorts(t *testing.T) {
	r := newRig(t)
	r.serve("v1")
	claims := func() string {
		text, _ := os.ReadFile(filepath.Join(r.data, portsDir, "web.ports"))
		return string(text)
	}
	if claims() == "" {
		t.Skip("this host has no table of ports")
	}
	r.powerCut()
	r.assign(nil, nil)
	r.startAgent()
	supervisortest.Eventually(t, "the claim is gone", func() bool { return claims() == "" })
}
