package supervisor

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

func TestASingleRunIsDoneOnlyOnceAllOfItsProcessesAre(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.Once, r.run.DrainMs = true, time.Hour.Milliseconds()
	id := r.start([]string{"sh", "-c", "(while kill -0 $$; do sleep 0.05; done; sleep 0.3; echo finished) &"})
	if p := r.await(id, api.Program_PHASE_ENDED); !p.Done {
		t.Errorf("it ended as {%v}", p)
	}
	r.awaitLogTimes("finished", 1)
}

func TestASingleRunFailsIfItsProcessesHaveToBeKilled(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.Once, r.run.DrainMs = true, 50
	if p := r.awaitFault(r.start([]string{"sh", "-c", "sleep 600 &"}), api.Program_FAULT_CRASHED, "left processes in the background"); p.Done {
		t.Error("it counts as done")
	}
}

func TestASingleRunIsStoppedAtItsDeadlineWithoutAnOrder(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.Once, r.run.Command = true, []string{"sh", "-c", "trap 'echo sig$()nalled; exit' TERM; echo working; while :; do sleep 0.05; done"}
	r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_Start{Start: &api.StartProgram{
		Program: 1, Release: &api.Release{Build: "b", Run: r.run}, ByNs: int64(longPermit()), StartTimeoutMs: r.run.Health.StartTimeoutMs, Dir: r.build,
		StopAtNs: int64(clock.Boot() + 3*time.Second),
	}}})
	r.awaitLogTimes("is out of time", 1)
	r.awaitLogTimes("signalled", 1)
}

func TestASingleRunFailsIfAProcessThatItLeftFails(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.Once, r.run.DrainMs = true, time.Hour.Milliseconds()
	id := r.start([]string{"sh", "-c", "(while kill -0 $$; do sleep 0.05; done; exit 3) &"})
	if p := r.awaitFault(id, api.Program_FAULT_CRASHED, "in the background that exited with status 3"); p.Done {
		t.Error("it counts as done")
	}
}

func TestASingleRunMayStopAHelperAsItEnds(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.Once, r.run.DrainMs = true, time.Hour.Milliseconds()
	if p := r.await(r.start([]string{"sh", "-c", "sleep 600 & kill $!"}), api.Program_PHASE_ENDED); !p.Done {
		t.Errorf("it ended as {%v}", p)
	}
}
