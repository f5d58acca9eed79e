package supervisor

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

func TestAProgramProvesNothingWhileItsPredecessorMayAnswerForIt(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	r.run.DrainMs = 3 * supervisortest.Patience.Milliseconds()
	old := r.serve(supervisortest.Command("v1", supervisortest.IgnoresSIGTERM))
	id := r.serve(supervisortest.Command("v2")).Id
	before := r.fresh(id)
	if !before.Unchecked || before.HealthySinceNs != 0 {
		t.Fatalf("with no check made the program is {%v}", before)
	}
	killedAt := r.state.Load().AtNs
	_ = syscall.Kill(int(old.Pid), syscall.SIGKILL)
	supervisortest.Eventually(t, "its healthy time starts with its first check", func() bool {
		p := r.program(id)
		return !p.Unchecked && p.HealthySinceNs > killedAt
	})
}

func TestAProgramIsCheckedOnceItsPredecessorHasClosedTheSocket(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	r.run.DrainMs = 3 * supervisortest.Patience.Milliseconds()
	old := r.serve(supervisortest.Command("v1"))
	r.ask(mustDial(r), "/") // The old program lives as long as this client stays.
	id := r.serve(supervisortest.Command("v2")).Id
	supervisortest.Eventually(t, "it passes a check", func() bool { return r.program(id).HealthySinceNs != 0 })
	if !supervisortest.Alive(int(old.Pid)) {
		t.Error("it was checked only after the old program had gone")
	}
}

func TestASecondProgramOfAReleaseThatServesWellIsChecked(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	r.serve(supervisortest.Command("v1"))
	if spare := r.await(r.start(supervisortest.Command("v1")), api.Program_PHASE_READY); spare.Unchecked {
		t.Errorf("the second program is {%v}", spare)
	}
}

func TestTheSocketOutlivesAProgramThatShutsItDown(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	old := r.serve(supervisortest.Command("v1", supervisortest.ShutsItsSocket))
	r.stop(old.Id)
	r.await(old.Id, forgotten)
	mustDial(r).Close()
	r.serve(supervisortest.Command("v2"))
	r.expect("/", "v2")
}

// The program's accept may or may not fail, since the socket is mended within moments.
func TestAProgramIsNeitherHealthyNorBlamedIfAnotherHasStoppedItFromAccepting(t *testing.T) {
	for _, habit := range []string{"exits", supervisortest.OutlivesItsListener} {
		t.Run(habit, func(t *testing.T) {
			r := newRig(t, api.Run_FRONT_INHERIT)
			r.run.Health.HttpPath, r.run.Health.Failures = "", 1
			old := r.serve(supervisortest.Command("v1", supervisortest.ShutsItsSocket))
			id := r.startUnswitched(supervisortest.Command("v2", habit)).Id
			r.switchBy(longPermit(), id)
			r.await(old.Id, forgotten)
			answer := make(chan string, 1)
			go func() { answer <- supervisortest.Get(r.address, "/") }()
			supervisortest.Eventually(t, "it answers, or the host takes the blame", func() bool {
				return len(answer) > 0 && <-answer == "v2" || r.program(id).Fault == api.Program_FAULT_HOST
			})
		})
	}
}

// startUntilPaused starts a program that waits for its file, and returns once its permit has run out.
func (r *rig) startUntilPaused(command []string) *api.Program {
	r.renewable = true
	id := r.startBy(clock.Boot(), command)
	supervisortest.Eventually(r, "it has started, and needs a further permit", func() bool {
		p := r.fresh(id)
		started := strings.Contains(r.log(), "slow is starting")
		if p.AwaitsPermit && !started {
			r.renew(id, clock.Boot()+time.Second)
		}
		return p.AwaitsPermit && started
	})
	return r.program(id)
}

func (r *rig) renew(id uint64, ends time.Duration) {
	r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_Renew{Renew: &api.RenewPermit{Program: id, ByNs: int64(ends)}}})
}

func TestAProgramThatInheritsGoesOnStartingOnlyUnderAPermit(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	p := r.startUntilPaused(supervisortest.Command("slow", supervisortest.WaitsForFile))
	r.touch("go")
	supervisortest.Eventually(t, "it is paused", func() bool { return !running(int(p.Pid)) })
	supervisortest.Eventually(t, "it is given a permit, and gets ready", func() bool {
		r.renew(p.Id, longPermit())
		return r.program(p.Id).Phase == api.Program_PHASE_READY
	})
	r.expect("/", "slow")
}

func TestAPausedProgramGetsItsStopSignal(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	r.run.Replace = api.Run_REPLACE_STOP_FIRST
	p := r.startUntilPaused([]string{"sh", "-c", "trap 'echo saved; exit' TERM; echo slow is starting; while :; do sleep 0.05; done"})
	r.stop(p.Id)
	r.await(p.Id, forgotten)
	if !strings.Contains(r.log(), "saved") {
		t.Errorf("the log has:\n%s", r.log())
	}
}

func TestAProgramIsNotCheckedWhileItsPredecessorHasAnOverlappingAddress(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	reserved, err := new(claims).reservePort(0) // No other test may use this port, on any address.
	if err != nil {
		t.Fatal(err)
	}
	defer reserved.release()
	r.address = fmt.Sprint("127.0.0.1:", reserved.number)
	r.serve(supervisortest.Command("v1"))
	r.address = fmt.Sprint(":", reserved.number)
	if p := r.startUnswitched(supervisortest.Command("v2")); !p.Unchecked {
		t.Errorf("the old program may have answered for {%v}", p)
	}
}
