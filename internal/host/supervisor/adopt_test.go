package supervisor

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestTheServingProgramAndItsSocketOutliveTheirSupervisor(t *testing.T) {
	eachFront(t, func(r *rig) {
		r.run.Health.Command = []string{"sh", "-c", `[ "$FLEETWAVE_HOST" = h1 ]`}
		p := r.serve(supervisortest.Command("v1"))
		for range 2 {
			pid := r.supervisorPID()
			_ = syscall.Kill(pid, syscall.SIGSTOP)
			supervisortest.Eventually(r, "the supervisor is frozen", func() bool { return !running(pid) })
			waiting := mustDial(r)
			fmt.Fprint(waiting, "GET / HTTP/1.0\r\n\r\n")
			r.killSupervisor()
			r.expect("/", "v1")
			if _, err := http.ReadResponse(bufio.NewReader(waiting), nil); err != nil {
				r.Fatalf("the client that was waiting got %v", err)
			}
			waiting.Close()
			p = r.awaitAdoption(p)
		}
		r.serve(supervisortest.Command("v2"))
		r.await(p.Id, forgotten)
		r.expectGone(int(p.Pid))
		r.expect("/", "v2")
	})
}

func TestTheServingProgramOutlivesItsAgentAndItsSupervisor(t *testing.T) {
	eachFront(t, func(r *rig) {
		p := r.serve(supervisortest.Command("v1"))
		r.disconnect()
		r.killSupervisor()
		r.connect()
		r.awaitAdoption(p)
		r.expect("/", "v1")
	})
}

func TestAnAdoptedProgramIsStillLoggedWatchedAndContained(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_NONE, func(r *rig) {
		talks := []string{"sh", "-c", "until [ -e go ]; do sleep 0.01; done; echo said alone; touch ../said; exec sleep 300"}
		p := r.serve(script(leavesAStray, talks))
		stray := r.stray()
		r.disconnect()
		r.killSupervisor()
		r.touch("go")
		supervisortest.Eventually(r, "it has written with nobody reading", func() bool {
			_, err := os.Stat(filepath.Join(r.build, "../said"))
			return err == nil
		})
		r.connect()
		r.awaitAdoption(p)
		supervisortest.Eventually(r, "its words are logged", func() bool { return strings.Contains(r.log(), "said alone") })
		if !r.seen.Alive(stray) {
			r.Fatal("one of its processes was killed")
		}
		_ = syscall.Kill(int(p.Pid), syscall.SIGKILL)
		r.awaitFault(p.Id, api.Program_FAULT_CRASHED, "ended")
		r.expectGone(stray)
	})
}

func TestOnlyTheProgramThatHasTheTrafficIsAdopted(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.DrainMs = time.Hour.Milliseconds()
	draining := r.serve(supervisortest.Command("old", supervisortest.IgnoresSIGTERM))
	serving := r.serve(supervisortest.Command("serving"))
	ready := r.startUnswitched(supervisortest.Command("ready"))
	r.disconnect()
	r.killSupervisor()
	r.awaitDeath(int(draining.Pid))
	r.awaitDeath(int(ready.Pid))
	r.connect()
	r.awaitAdoption(serving)
	r.expect("/", "serving")
}

func TestAFormerAddressIsClosedIfItsProgramDiesWithTheSupervisor(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.DrainMs = time.Hour.Milliseconds()
	r.serve(supervisortest.Command("v1", supervisortest.IgnoresSIGTERM))
	former := r.address
	r.address = supervisortest.Address()
	p := r.serve(supervisortest.Command("v2"))
	r.killSupervisor()
	r.awaitAdoption(p)
	r.awaitFree(former)
}

func TestTheNarrowerAddressOfACandidateThatDiesWithTheSupervisorKeepsNoClient(t *testing.T) {
	eachFront(t, func(r *rig) {
		port := supervisortest.Port(r)
		r.address = ":" + port
		p := r.serve(supervisortest.Command("v1"))
		r.address = "127.0.0.1:" + port
		r.startUnswitched(supervisortest.Command("v2"))
		pid := r.supervisorPID()
		_ = syscall.Kill(pid, syscall.SIGSTOP)
		supervisortest.Eventually(r, "the supervisor is frozen", func() bool { return !running(pid) })
		waiting := mustDial(r)
		defer waiting.Close()
		r.seen.Signal(pid, syscall.SIGKILL)
		r.awaitAdoption(p)
		r.expect("/", "v1")
		if r.run.Front != api.Run_FRONT_INHERIT {
			r.ask(waiting, "/")
		}
	})
}

// holdWhileWidening holds the supervisor in the middle of a switch to a wider address, and leaves the rig with the narrower one.
func (r *rig) holdWhileWidening() *api.Program {
	port, step := supervisortest.Port(r), filepath.Join(r.dir, "stepped-aside")
	r.address = "127.0.0.1:" + port
	r.serve(supervisortest.Command("v1"))
	r.address = ":" + port
	p := r.startUnswitched(supervisortest.Command("v2"))
	if err := errors.Join(os.Mkdir(step, 0o700), os.WriteFile(filepath.Join(step, "hold"), nil, 0o600)); err != nil {
		r.Fatal(err)
	}
	r.orders++
	r.client.Send(&api.SupervisorOrder{
		Number: r.orders, Order: &api.SupervisorOrder_Switch{Switch: &api.SwitchProgram{Program: p.Id, ByNs: int64(longPermit())}},
	})
	supervisortest.Eventually(r, "the front has stepped aside", func() bool { return isFile(filepath.Join(step, "held")) })
	r.address = "127.0.0.1:" + port
	return p
}

func TestAnAddressIsServedIfTheSupervisorDiesAsItWidensIt(t *testing.T) {
	eachFront(t, func(r *rig) {
		p := r.holdWhileWidening()
		r.killSupervisor()
		r.awaitAdoption(p)
		r.expect("/", "v2")
	})
}

func TestAnAddressCanBeUsedAgainIfTheProgramTooDiesAsItIsWidened(t *testing.T) {
	eachFront(t, func(r *rig) {
		p := r.holdWhileWidening()
		if err := os.WriteFile(filepath.Join(r.dir, "lose-survivor"), nil, 0o600); err != nil {
			r.Fatal(err)
		}
		r.killSupervisor()
		r.await(p.Id, forgotten)
		r.serve(supervisortest.Command("v3"))
		r.expect("/", "v3")
	})
}

func TestDrainingAHostSignalsAProgramThatHasLostItsSupervisor(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.Health.Command = []string{"test", "-e", "../trapped"}
	r.serve([]string{"sh", "-c", "trap 'touch ../saved; exit' TERM; touch ../trapped; while :; do sleep 0.05; done"})
	r.disconnect()
	r.killSupervisor()
	if err := Stop(t.Context(), r.dir); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(filepath.Join(r.build, "../saved")); err != nil {
		t.Error(err)
	}
}

// emptyFolder replaces the service's folder with an empty one.
func (r *rig) emptyFolder() {
	if err := os.Rename(filepath.Clean(r.dir), filepath.Join(r.TempDir(), "gone")); err != nil {
		r.Fatal(err)
	}
	if err := os.Mkdir(r.dir, 0o700); err != nil {
		r.Fatal(err)
	}
}

func TestTheNextAgentFindsTheSupervisorAfterTheDataFolderIsEmptied(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	old := r.serve(supervisortest.Command("v1"))
	pid := r.supervisorPID()
	r.emptyFolder()
	r.disconnect()
	r.connect()
	if r.program(old.Id) == nil && r.seen.Alive(int(old.Pid)) {
		t.Fatalf("supervisor %d runs a program that the agent cannot see", pid)
	}
}

func TestProgramsAreReplacedAfterTheDataFolderIsEmptied(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	old := r.serve(supervisortest.Command("v1"))
	r.emptyFolder()
	supervisortest.Eventually(t, "the host takes the blame", func() bool { return r.program(old.Id).GetFault() == api.Program_FAULT_HOST })
	r.expect("/", "v1")
	r.serve(supervisortest.Command("v2"))
	r.await(old.Id, forgotten)
	r.expect("/", "v2")
	supervisortest.Eventually(t, "the new folder has the log", func() bool { return strings.Contains(r.log(), "v2 is listening") })
}

func TestASupervisorCanBeFoundWithoutItsRunFolder(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.serve(supervisortest.Command("v1"))
	r.disconnect()
	supervisortest.Eventually(t, "the service's folder has a socket", func() bool {
		conn, err := dialIn(r.dir)
		if err == errNoSupervisor {
			t.Fatal(err)
		}
		return err == nil && conn.Close() == nil
	})
}

func TestTheProgramAndItsSocketWaitForASupervisorThatCannotStartAtOnce(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	p := r.serve(supervisortest.Command("v1"))
	pid := r.supervisorPID()
	_ = syscall.Kill(pid, syscall.SIGSTOP)
	supervisortest.Eventually(r, "the supervisor is frozen", func() bool { return !running(pid) })
	waiting := mustDial(r)
	fmt.Fprint(waiting, "GET / HTTP/1.0\r\n\r\n")
	_ = os.WriteFile(filepath.Join(r.dir, "die-once"), nil, 0o600)
	r.killSupervisor()
	r.awaitAdoption(p)
	if _, err := http.ReadResponse(bufio.NewReader(waiting), nil); err != nil {
		t.Errorf("the client that was waiting got %v", err)
	}
}

func TestNoProgramIsShownAsHealthyBetweenTwoSupervisors(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	p := r.serve(supervisortest.Command("v1"))
	_ = os.WriteFile(filepath.Join(r.dir, "hold"), nil, 0o600)
	r.killSupervisor()
	held := filepath.Join(r.dir, "held")
	supervisortest.Eventually(t, "the next supervisor has started, and has yet to answer", func() bool { return isFile(held) })
	if between := r.program(p.Id); between.GetHealthy() || between.GetHealthySinceNs() != 0 {
		t.Errorf("nobody watches the program, and it is shown as {%v}", between)
	} else if between.GetPhase() != api.Program_PHASE_SERVING || between.Fault != api.Program_FAULT_UNSPECIFIED {
		t.Errorf("nothing is known against the program, and it is shown as {%v}", between)
	}
	_ = os.Remove(held)
	if adopted := r.awaitAdoption(p); !adopted.Healthy || adopted.Fault != api.Program_FAULT_UNSPECIFIED {
		t.Errorf("after its adoption it is {%v}", adopted)
	}
}

// The program may be what has used up the host, and a rollback must be able to stop it.
func TestAProgramIsStoppedIfNoSupervisorCanStartBesideIt(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	p := r.serve(supervisortest.Command("v1"))
	_ = os.WriteFile(filepath.Join(r.dir, "die"), nil, 0o600)
	r.killSupervisor()
	supervisortest.Eventually(t, "it is not shown as healthy", func() bool { return !r.program(p.Id).GetHealthy() })
	r.await(p.Id, forgotten)
	r.expectGone(int(p.Pid))
}

// At a logout, systemd removes all that a user has in /dev/shm.
func TestASupervisorRestoresARunFolderThatHasBeenRemoved(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	p := r.serve(supervisortest.Command("v1"))
	if err := os.RemoveAll(runDirOf(r.dir)); err != nil {
		t.Fatal(err)
	}
	supervisortest.Eventually(t, "the record is back", func() bool {
		return readRecord(runDirOf(r.dir)).Serving != nil || !r.seen.Alive(int(p.Pid))
	})
	r.expect("/", "v1")
	r.killSupervisor()
	r.awaitAdoption(p)
}

func TestNoRecordIsWrittenToAPlaceThatAnotherUserHasMade(t *testing.T) {
	runDir := filepath.Join(t.TempDir(), "service")
	if errors.Join(os.Mkdir(runDir, 0o777), os.Chown(filepath.Dir(runDir), os.Geteuid()+1, -1)) != nil {
		t.Skip("this needs root")
	}
	if new(record).write(runDir) == nil {
		t.Error("the record was written")
	}
}

// replaceByOrigin begins to replace the rig's supervisor, and fails the test if that is over within a few tries.
func (r *rig) replaceByOrigin(sparedBecause string) (replaced chan struct{}) {
	replaced = make(chan struct{})
	go func() {
		defer close(replaced)
		ReplaceByOrigin(r.Context(), filepath.Dir(r.dir), func(origin string) bool { return origin == Origin })
	}()
	select {
	case <-replaced:
		r.Fatal("it was killed although " + sparedBecause)
	case <-time.After(troubleLasts / 2):
	}
	return replaced
}

func TestASupervisorIsReplacedByItsOriginOnlyWhenAProgramFails(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	p := r.serve(supervisortest.Command("v1"))
	replaced := r.replaceByOrigin("its program was serving")
	r.start([]string{"false"})
	<-replaced
	r.awaitAdoption(p)
}

// Under stop-first nothing serves during a sound rollout, and a successor would kill what is draining or starting.
func TestASupervisorIsNotReplacedWhileAProgramDrainsOrStarts(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.DrainMs, r.run.Health.StartTimeoutMs = time.Hour.Milliseconds(), time.Hour.Milliseconds()
	id := r.start([]string{"sh", "-c", `trap 'until [ -e go ]; do sleep 0.01; done; echo saved; exit' TERM; echo running; while :; do sleep 0.05; done`})
	supervisortest.Eventually(r, "it runs", func() bool {
		return strings.Contains(r.log(), "running") && strings.Contains(r.log(), "started as process")
	})
	r.replaceByOrigin("its program was starting")
	r.stop(id)
	replaced := r.replaceByOrigin("its program was draining")
	r.touch("go")
	supervisortest.Eventually(r, "it has saved its work", func() bool { return strings.Contains(r.log(), "saved") })
	<-replaced
}

func TestASupervisorIsNotSparedForAStartOrADrainThatNeverEnds(t *testing.T) {
	t.Parallel()
	release := &api.Release{Run: &api.Run{DrainMs: time.Hour.Milliseconds(), Health: &api.Health{StartTimeoutMs: time.Hour.Milliseconds()}}}
	for _, phase := range []api.Program_Phase{api.Program_PHASE_STARTING, api.Program_PHASE_DRAINING} {
		dir, heard := t.TempDir(), new(answers)
		answering.Store(dir, heard)
		for _, after := range []time.Duration{0, time.Hour, 3 * time.Hour} {
			heard.note(&api.SupervisorState{AtNs: int64(time.Hour + after), Programs: []*api.Program{{Id: 1, Release: release, Phase: phase}}})
			if got := inTrouble(dir); got != (after > time.Hour) {
				t.Errorf("after %v in %v, in trouble is %v", after, phase, got)
			}
		}
	}
}

func TestASupervisorIsNotSparedForASwitchThatNeverComes(t *testing.T) {
	t.Parallel()
	dir, heard := t.TempDir(), new(answers)
	answering.Store(dir, heard)
	for _, after := range []time.Duration{0, time.Minute, time.Hour} {
		heard.note(&api.SupervisorState{AtNs: int64(time.Hour + after), Programs: []*api.Program{{Id: 1, Phase: api.Program_PHASE_READY}}})
		if got := inTrouble(dir); got != (after > time.Minute) {
			t.Errorf("after %v, in trouble is %v", after, got)
		}
	}
}

// An agent that has only just started may come to replace a supervisor before it has been sent that supervisor's sockets.
func TestASupervisorIsNotReplacedUntilItsSocketIsKept(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	p := r.serve(supervisortest.Command("v1"))
	r.start([]string{"false"})
	supervisortest.Eventually(r, "a program has failed", func() bool { return inTrouble(r.dir) })
	r.disconnect()
	supervisortest.Eventually(r, "the client has gone", func() bool { return !inTrouble(r.dir) })
	replaced := r.replaceByOrigin("nobody else had its socket")
	r.connect()
	<-replaced
	r.expect("/", "v1")
	r.awaitAdoption(p)
}

func TestARehearsalShowsWhetherABinaryCanRunPrograms(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	r := Rehearsal{Dir: filepath.Join(dir, "rehearsal"), Program: filepath.Join(dir, "program")}
	script := fmt.Sprintf("#!/bin/sh\nexec /proc/%d/exe \"$@\"\n", os.Getpid())
	supervisortest.WriteProgram(t, r.Program, []byte(script))
	if err := r.Run(t.Context(), selfPath); err != nil {
		t.Error(err)
	}
	if r.Run(t.Context(), "/bin/false") == nil {
		t.Error("a binary that runs nothing has passed")
	}
}
