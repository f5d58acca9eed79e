package agent

import (
	"strings"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/keeper/keepertest"
)

// freezeKeeper stops the keeper with SIGSTOP, and returns its process id and that of the program that it serves.
func (r *rig) freezeKeeper() (keeper, program int) {
	program, keeper = r.programPID(), r.keeperPID()
	check(syscall.Kill(keeper, syscall.SIGSTOP))
	r.Cleanup(func() { _ = syscall.Kill(keeper, syscall.SIGCONT) })
	return keeper, program
}

func (r *rig) awaitNoKeeperAnswer(release *api.Release) {
	keepertest.Eventually(r, "the host is unhealthy, and says why", func() bool {
		return !r.says(api.Fact_KIND_HEALTHY, release.Id) && strings.Contains(r.report().GetTrouble(), "keeper does not answer")
	})
}

func TestAFrozenKeeperMakesTheHostUnhealthyAndIsReplaced(t *testing.T) {
	r := newRig(t)
	v1 := r.serve("v1")
	keeper, program := r.freezeKeeper()
	r.awaitNoKeeperAnswer(v1)
	r.await(api.Fact_KIND_HEALTHY, v1.Id)
	if got := keepertest.Get(r.address, "/"); got != "v1" || keepertest.Alive(keeper) || keepertest.Alive(program) {
		t.Fatalf("clients get %q; the old keeper lives: %v; its program lives: %v",
			got, keepertest.Alive(keeper), keepertest.Alive(program))
	}
}

func TestAKeeperThatFrozeBeforeItsAgentStartedIsReplaced(t *testing.T) {
	r := newRig(t)
	v1 := r.serve("v1")
	r.stopAgent(syscall.SIGKILL)
	keeper, _ := r.freezeKeeper()
	r.startAgent()
	r.await(api.Fact_KIND_HEALTHY, v1.Id)
	if got := keepertest.Get(r.address, "/"); got != "v1" || keepertest.Alive(keeper) {
		t.Fatalf("clients get %q; the old keeper lives: %v", got, keepertest.Alive(keeper))
	}
}

func TestAKeeperThatWakesInTimeKeepsItsProgram(t *testing.T) {
	r := newRig(t)
	v1 := r.serve("v1")
	keeper, program := r.freezeKeeper()
	r.awaitNoKeeperAnswer(v1)
	check(syscall.Kill(keeper, syscall.SIGCONT))
	if r.await(api.Fact_KIND_HEALTHY, v1.Id); r.programPID() != program {
		t.Fatal("the program was restarted")
	}
}
