package supervisor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

func TestNothingStartsAfterItsPermit(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	p := r.awaitFault(r.startBy(clock.Boot(), supervisortest.Command("late")), api.Program_FAULT_HOST, "permit ran out")
	if p.Ran || strings.Contains(r.log(), "late is starting") {
		t.Fatal("it ran")
	}
}

func TestAStarterFrozenBeforeExecIsKilledWhenThePermitEnds(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.touch("freeze")
	// On a busy machine a short permit can end before the starter gets as far as freezing, which is not the case to test.
	for life := 500 * time.Millisecond; ; life *= 2 {
		r.awaitFault(r.startBy(clock.Boot()+life, supervisortest.Command("late")), api.Program_FAULT_HOST, "permit ran out")
		if _, err := os.Stat(filepath.Join(r.build, "../frozen")); err == nil {
			break
		}
	}
	if strings.Contains(r.log(), "late is starting") {
		t.Fatal("it ran")
	}
}

func TestAStarterThatDiesIsTheHostsFault(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.touch("die")
	r.awaitFault(r.start(supervisortest.Command("v1")), api.Program_FAULT_HOST, "its starter ended")
}

func TestAHostOutOfThreadsIsRecognised(t *testing.T) {
	for threads, want := range map[int]bool{2555: false, 32400: true, 90000: false} {
		if outOfThreads(fmt.Sprintf("743.52 471.91 231.78 16/%d 31069\n", threads), "32768\n") != want {
			t.Errorf("with %d threads, want %v", threads, want)
		}
	}
}

func TestAProgramOutlivesThePermitThatStartedIt(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	var id uint64
	var ends time.Duration
	// On a busy machine a short permit can end before the program has started, which is not the case to test.
	for life := 3 * time.Second; id == 0 || strings.Contains(r.program(id).Why, "permit ran out"); life *= 2 {
		ends = clock.Boot() + life
		id = r.startBy(ends, supervisortest.Command("v1"))
		supervisortest.Eventually(t, "the start is over", func() bool { return r.program(id).Phase != api.Program_PHASE_STARTING })
	}
	p := r.await(id, api.Program_PHASE_READY)
	time.Sleep(ends - clock.Boot() + 100*time.Millisecond)

	r.switchBy(ends, id)
	if got := r.program(id).Phase; got != api.Program_PHASE_READY || !r.seen.Alive(int(p.Pid)) {
		t.Fatalf("after its permit the program is in %v, want it alive and still without the traffic", got)
	}
}

func TestASwitchIsUndoneIfTheSupervisorWasFrozenInTheMiddle(t *testing.T) {
	s := newSupervisor(t.TempDir())
	old, next := newProgram(nil, 0), newProgram(nil, 0)
	old.status.Phase, next.status.Phase, next.status.Healthy = api.Program_PHASE_SERVING, api.Program_PHASE_READY, true
	s.serving = old
	readings := []time.Duration{time.Second, time.Minute}
	s.now = func() (now time.Duration) {
		now, readings = readings[0], readings[1:]
		return now
	}
	s.switchTo(next, 2*time.Second)
	if s.serving != old || old.draining() || next.status.Phase != api.Program_PHASE_READY {
		t.Fatal("the switch stood, although the permit had ended")
	}
}

func TestFaultsAreToldApart(t *testing.T) {
	eachFront(t, func(r *rig) {
		r.serve(supervisortest.Command("good"))
		r.awaitFault(r.start(supervisortest.Command("bad", supervisortest.Crashes)), api.Program_FAULT_CRASHED,
			`status 3, after writing "bad crashes"`)
		r.awaitFault(r.start([]string{"./missing"}), api.Program_FAULT_CRASHED, "no such file")
		r.run.Health.StartTimeoutMs = 300
		r.awaitFault(r.start(supervisortest.Command("slow", supervisortest.NeverReady)), api.Program_FAULT_NEVER_READY, "within 300ms")
		r.run.User = "no-such-user"
		r.awaitFault(r.start(supervisortest.Command("fine")), api.Program_FAULT_HOST, "create the user")
		r.expect("/", "good")
	})
}

func TestHealthIsFollowed(t *testing.T) {
	eachFront(t, func(r *rig) {
		p := r.serve(supervisortest.Command("v1"))
		if p.HealthySinceNs < p.ReadyNs {
			r.Fatalf("healthy since %d, but ready only at %d", p.HealthySinceNs, p.ReadyNs)
		}
		r.expect("/sicken", "")
		supervisortest.Eventually(r, "it is unhealthy", func() bool { return !r.program(p.Id).Healthy })
		sick := r.program(p.Id)
		if sick.Fault != api.Program_FAULT_UNHEALTHY || sick.HealthySinceNs != 0 || !strings.Contains(sick.Why, "503") {
			r.Fatalf("got %v", sick)
		}
		r.expect("/recover", "")
		supervisortest.Eventually(r, "it is healthy, with a new start", func() bool {
			return r.program(p.Id).HealthySinceNs > sick.FaultNs
		})
	})
}

func TestAProgramWithoutClientsIsCheckedByCommand(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.Health.Command = []string{"sh", "-c", "cat ../well"}
	id := r.start([]string{"sh", "-c", "touch ../well; exec sleep 300"})
	r.await(id, api.Program_PHASE_READY)
	r.switchBy(longPermit(), id)
	if err := os.Remove(filepath.Join(r.build, "../well")); err != nil {
		t.Fatal(err)
	}
	supervisortest.Eventually(t, "the check's own words are reported", func() bool {
		return strings.Contains(r.program(id).Why, "cat: ../well")
	})
}

func TestAProgramThatIgnoresSIGTERMIsKilledWithItsChildren(t *testing.T) {
	eachFront(t, func(r *rig) {
		r.run.DrainMs = 200
		old := r.serve(supervisortest.Command("v1", supervisortest.IgnoresSIGTERM, supervisortest.HasChild))
		child := r.seen.Note(number(r, supervisortest.Get(r.address, "/child")))
		r.serve(supervisortest.Command("v2"))
		r.await(old.Id, forgotten)
		r.awaitDeath(int(old.Pid))
		r.awaitDeath(child)
	})
}

func TestTheStopSignalIsTheServices(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.StopSignal, r.run.Health.Command = "SIGUSR2", []string{"test", "-e", "../trapped"}
	// It is ready only when the child too has its trap, or the child could miss the signal.
	p := r.serve([]string{"sh", "-c", `trap 'echo told to go; wait; exit' USR2
		(trap 'echo so was the child; exit' USR2; touch ../trapped; while :; do sleep 0.05; done) & wait`})
	r.stop(p.Id)
	r.await(p.Id, forgotten)
	if !strings.Contains(r.log(), "told to go") || !strings.Contains(r.log(), "so was the child") {
		t.Fatalf("the log has:\n%s", r.log())
	}
}

func TestAProgramWithoutTheTrafficDiesWithItsSupervisor(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	p := r.startUnswitched(supervisortest.Command("v1", supervisortest.IgnoresSIGTERM, supervisortest.HasChild))
	_, announced, _ := strings.Cut(r.awaitLog("is listening"), "has child ")
	child := r.seen.Note(number(t, strings.Fields(announced)[0]))
	_ = syscall.Kill(r.supervisorPID(), syscall.SIGKILL)
	r.awaitDeath(int(p.Pid))
	r.awaitDeath(child)
	r.await(p.Id, forgotten)
	r.serve(supervisortest.Command("v2"))
	r.expect("/", "v2")
}

func TestAnotherProgramsHealthShowsNoCure(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	old := r.serve(supervisortest.Command("v1"))
	supervisortest.Get(r.address, "/sicken")
	supervisortest.Eventually(t, "the program is unhealthy", func() bool { return !r.program(old.Id).Healthy })
	id := r.start(supervisortest.Command("v1"))
	r.await(id, api.Program_PHASE_READY)
	time.Sleep(5 * fleet.Millis(r.run.Health.IntervalMs))
	if r.fresh(old.Id).Healthy {
		t.Fatalf("the old program is {%v}, and the new one {%v}", r.program(old.Id), r.program(id))
	}
	r.switchBy(longPermit(), id)
	supervisortest.Eventually(t, "the new program passes a check", func() bool { return !r.program(id).Unchecked })
}

func TestTheNextAgentAdoptsTheSupervisor(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	p := r.serve(supervisortest.Command("v1"))
	load := supervisortest.StartLoad(r.address, 2)
	r.disconnect()
	load.Await(t, "v1")
	r.connect()
	if got := r.program(p.Id); got.GetPid() != p.Pid || got.HealthySinceNs != p.HealthySinceNs {
		t.Fatalf("got %v, want %v", got, p)
	}
	r.serve(supervisortest.Command("v2"))
	load.Await(t, "v2")
	load.Stop(t)

	r.disconnect()
	if err := Stop(t.Context(), r.dir); err != nil || r.seen.Alive(int(p.Pid)) || r.supervisorPID() != 0 {
		t.Fatalf("after Stop: %v, and supervisor %d", err, r.supervisorPID())
	}
}

func TestAnImpostorOnThePortIsNeverSwitchedTo(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	wrapper := []string{"sh", "-c", `echo "port=$PORT"; exec "$@"`, "sh"}
	id := r.start(append(wrapper, supervisortest.Command("v1", supervisortest.WaitsForFile)...))
	var port []string
	supervisortest.Eventually(t, "it names its port", func() bool {
		port = regexp.MustCompile(`port=(\d+)\n`).FindStringSubmatch(r.log())
		return port != nil
	})
	impostor, err := net.Listen("tcp", "127.0.0.1:"+port[1])
	if err != nil {
		t.Fatal(err)
	}
	defer impostor.Close()
	go http.Serve(impostor, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	if !r.awaitFault(id, api.Program_FAULT_HOST, "another process took its port").Ran {
		t.Error("it is said not to have run, so the excuse would never be used up")
	}
}

func TestAProgramMayListenInAChildProcess(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.serve(append([]string{"sh", "-c", `"$@"; echo after`, "sh"}, supervisortest.Command("wrapped")...))
	r.expect("/", "wrapped")
}

func TestADaemonIsNotMistakenForAnImpostor(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.Health.Command = []string{"false"} // so that the supervisor does not look at the port before the parent has gone
	script := `setsid "$@" & echo "daemon=$!"; until [ -e go ]; do sleep 0.01; done`
	id := r.start(append([]string{"sh", "-c", script, "sh"}, supervisortest.Command("v1")...))
	var pid []string
	supervisortest.Eventually(t, "the daemon listens", func() bool {
		pid = regexp.MustCompile(`daemon=(\d+)\n`).FindStringSubmatch(r.log())
		return pid != nil && strings.Contains(r.log(), "v1 is listening")
	})
	defer r.seen.Signal(r.seen.Note(number(t, pid[1])), syscall.SIGKILL)
	r.touch("go")
	r.awaitFault(id, api.Program_FAULT_CRASHED, "foreground")
}

func TestSupervisorsNeverChooseTheSamePort(t *testing.T) {
	taken := map[int]bool{}
	for range 500 {
		p, err := new(claims).reservePort(0)
		if err != nil || taken[p.number] {
			t.Fatalf("got %v, %v", p, err)
		}
		defer p.release()
		taken[p.number] = true
	}
}

func TestAFrozenHostDoesNotBlameTheProgram(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	const limit = time.Second
	r.run.Health.Failures, r.run.Health.TimeoutMs = 1, limit.Milliseconds()
	serving := r.serve(supervisortest.Command("v1"))
	// Searching /proc can take seconds on a busy machine, and must not come out of the next program's time to start.
	supervisorPID := r.supervisorPID()
	r.run.Health.StartTimeoutMs = 2 * limit.Milliseconds()
	id := r.start(supervisortest.Command("v2", supervisortest.WaitsForFile))
	supervisortest.Eventually(t, "it runs", func() bool { return r.program(id).Pid != 0 })

	// The programs stop first and wake last, so that a check is caught half way.
	frozen := []int{int(serving.Pid), int(r.program(id).Pid), supervisorPID}
	for _, pid := range frozen {
		_ = syscall.Kill(pid, syscall.SIGSTOP)
		time.Sleep(30 * time.Millisecond)
	}
	r.touch("go")
	time.Sleep(3 * limit)
	for _, pid := range slices.Backward(frozen) {
		_ = syscall.Kill(pid, syscall.SIGCONT)
		time.Sleep(30 * time.Millisecond)
	}
	r.await(id, api.Program_PHASE_READY)
	if p := r.fresh(serving.Id); p.Fault != api.Program_FAULT_UNSPECIFIED {
		t.Fatalf("blamed: it %s", p.Why)
	}
}

func TestALongFreezeIsNotHealthEither(t *testing.T) {
	s, now := newSupervisor(t.TempDir()), time.Second
	s.now = func() time.Duration { return now }
	p := newProgram(nil, now)
	s.programs, s.serving = []*program{p}, p
	since := func() time.Duration { return time.Duration(s.state().Programs[0].HealthySinceNs) }

	s.recordCheck(p, nil)
	now += time.Minute
	if since() != 0 {
		t.Fatal("it counts as healthy before it has been checked again")
	}
	if s.recordCheck(p, nil); since() != now {
		t.Fatalf("healthy since %v, want %v", since(), now)
	}
}

func TestTheEnvironmentIsMinimal(t *testing.T) {
	os.Setenv("FLEETWAVE_TOKEN", "secret") // t.Setenv does not allow parallel tests
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.Env = map[string]string{"URL": "http://localhost:${PORT}/$PORTAL", "FLEETWAVE_HOST": "forged"}
	r.serve(supervisortest.Command("v1", "--port=$PORT"))
	self := supervisortest.Get(r.address, "/self")
	port := regexp.MustCompile(`(?m)^PORT=(\d+)$`).FindStringSubmatch(self)[1]
	for _, want := range []string{"--port=" + port, "URL=http://localhost:" + port + "/$PORTAL", "FLEETWAVE_HOST=h1", "PATH="} {
		r.expect("/self", "\n"+want)
	}
	supervisorEnv, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", r.supervisorPID()))
	if strings.Contains(self+string(supervisorEnv), "secret") {
		t.Fatal("the agent's token has leaked")
	}
}

func TestAnUnprivilegedProgramCanReachNeitherKeysNorSupervisor(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing user needs root")
	}
	r := newRig(t, api.Run_FRONT_INHERIT)
	command := supervisortest.Command("v1")
	binary, err := os.ReadFile(command[0])
	if err != nil {
		t.Fatal(err)
	}
	open, err := os.MkdirTemp("", "open")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		r.disconnect()
		if err := errors.Join(Stop(context.Background(), r.dir), os.RemoveAll(open)); err != nil {
			t.Error(err)
		}
	})
	r.dir, command[0], r.run.User = filepath.Join(open, "supervisor"), "./program", "nobody"
	r.disconnect()
	r.connect()
	if err := errors.Join(os.Chmod(open, 0o755), os.WriteFile(filepath.Join(open, "key.pem"), []byte("secret"), 0o600),
		os.WriteFile(filepath.Join(r.build, "program"), binary, 0o755)); err != nil {
		t.Fatal(err)
	}
	// A process forked by another test may hold the new file open for a moment.
	supervisortest.Eventually(t, "the file can be run", func() bool {
		return !errors.Is(exec.Command(filepath.Join(r.build, "program"), "-test.run=^$").Run(), syscall.ETXTBSY)
	})
	r.serve(command)

	socket := filepath.Join(r.dir, socketName)
	r.expect("/self", "uid 65534")
	r.expect("/read?"+filepath.Join(open, "key.pem"), "permission denied")
	r.expect(fmt.Sprintf("/read?/proc/%d/environ", r.supervisorPID()), "no such file") // It sees only its own user's processes.
	r.expect("/dial?"+socket, "permission denied")
	// Even if someone opens the folder up, the supervisor hangs up.
	if err := errors.Join(os.Chmod(r.dir, 0o755), os.Chmod(socket, 0o777)); err != nil {
		t.Fatal(err)
	}
	r.expect("/dial?"+socket, "EOF")
}

func TestLogsAreBounded(t *testing.T) {
	dir := t.TempDir()
	log, line := openLog(dir), bytes.Repeat([]byte("x"), 1<<10)
	for range 5 * MaxLogBytes / len(line) {
		log.Write(line)
	}
	log.Write([]byte("the end"))
	if all, _ := ReadLog(dir, 1<<30); len(all) > 2*MaxLogBytes+len(line) {
		t.Fatalf("%d bytes are kept", len(all))
	}
	if end, err := ReadLog(dir, 10); string(end) != "xxxthe end" {
		t.Fatalf("got %q, %v", end, err)
	}
}
