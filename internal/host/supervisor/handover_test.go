package supervisor

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// handOver asks the supervisor until it has gone, since an attempt may meet a slow request.
func (r *rig) handOver() {
	pid := r.supervisorPID()
	heard, _ := answering.Load(filepath.Clean(r.dir)) // It belongs to this connection, so the successor is not asked.
	supervisortest.Eventually(r, "the supervisor hands over", func() bool {
		wait.Nudge(heard.(*answers).handOver)
		return !r.seen.Alive(pid)
	})
}

func TestASupervisorHandsOverWithoutFailingARequest(t *testing.T) {
	eachFront(t, func(r *rig) {
		p := r.serve(supervisortest.Command("v1"))
		ctx, stop := context.WithCancel(r.Context())
		var clients sync.WaitGroup
		defer clients.Wait()
		defer stop()
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				if got := supervisortest.Get(r.address, "/"); got != "v1" {
					r.Errorf("a client got %q", got)
					return
				}
			}
		})
		if r.run.Front == api.Run_FRONT_HTTP { // Only this front can ask busy clients to connect again.
			load := supervisortest.StartLoad(r.address, 4)
			defer load.Stop(r)
			load.Await(r, "v1")
		}
		r.handOver()
		r.awaitAdoption(p)
	})
}

func TestAHandOverLeavesTheProgramContained(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_NONE, func(r *rig) {
		r.run.Health.Command = []string{"true"}
		p := r.serve(script(leavesAStray, []string{"sleep", "300"}))
		stray := r.stray()
		r.handOver()
		r.awaitAdoption(p)
		if !r.seen.Alive(stray) {
			r.Fatal("one of its processes was killed")
		}
		_ = syscall.Kill(int(p.Pid), syscall.SIGKILL)
		r.awaitFault(p.Id, api.Program_FAULT_CRASHED, "ended")
		r.expectGone(stray)
	})
}

// replace has the agent's side replace the present supervisor, beginning at once.
func (r *rig) replace(slack time.Duration) {
	path := fmt.Sprint("/proc/", r.supervisorPID())
	go replacement{parent: filepath.Dir(r.dir), matches: func(other string) bool { return other == path }, slack: slack}.run(r.Context())
}

func TestAHandOverClosesAConnectionThatOutlastsADrain(t *testing.T) {
	eachFront(t, func(r *rig) {
		r.run.DrainMs = 200
		p := r.serve(supervisortest.Command("v1"))
		staying := mustDial(r)
		defer staying.Close()
		r.ask(staying, "/")
		r.replace(time.Hour)
		r.awaitAdoption(p)
		r.expect("/", "v1")
	})
}

func TestASupervisorThatDoesNotHandOverIsKilled(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.DrainMs = 200
	p := r.serve(supervisortest.Command("v1"))
	// Its run folder is no longer the one that it has inherited, so it refuses.
	if err := os.RemoveAll(runDirOf(r.dir)); err != nil {
		t.Fatal(err)
	}
	r.replace(0)
	r.awaitAdoption(p)
	r.expect("/", "v1")
}

func TestAHandOverKeepsAProgramThatIsDraining(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.DrainMs = time.Hour.Milliseconds()
	old := r.serve(supervisortest.Command("v1", supervisortest.IgnoresSIGTERM))
	r.run.DrainMs = 200
	p := r.serve(supervisortest.Command("v2"))
	r.handOver()
	r.awaitAdoption(p)
	if left := r.fresh(old.Id); left.GetPhase() != api.Program_PHASE_DRAINING || !r.seen.Alive(int(old.Pid)) {
		t.Errorf("the old program is {%v}", left)
	}
}

func TestOnlyASupervisorOfAnotherBinaryIsOutdated(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	p := r.serve([]string{"sleep", "300"})
	if runsAnotherBinary(fmt.Sprint("/proc/", r.supervisorPID())) || !runsAnotherBinary(fmt.Sprint("/proc/", p.Pid)) {
		t.Error("the binaries are not told apart")
	}
}

func TestAHandOverWaitsForAClientWithinTheDrain(t *testing.T) {
	r := newRig(t, api.Run_FRONT_TCP)
	r.run.DrainMs = time.Hour.Milliseconds()
	p := r.serve(supervisortest.Command("v1"))
	conn := mustDial(r)
	in := bufio.NewReader(conn)
	request := func() {
		fmt.Fprint(conn, "HEAD / HTTP/1.1\r\nHost: a\r\n\r\n")
		if _, err := http.ReadResponse(in, &http.Request{Method: http.MethodHead}); err != nil {
			t.Fatalf("the client that stayed got %v", err)
		}
	}
	request()
	r.replace(time.Hour)
	time.Sleep(2 * maxQuietWait)
	r.expect("/", "v1")
	request()
	conn.Close()
	r.awaitAdoption(p)
	r.expect("/", "v1")
}

func TestAHandOverWaitsForARequestThatBeganDuringIt(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.DrainMs = time.Hour.Milliseconds()
	p := r.serve(supervisortest.Command("v1"))
	early := mustDial(r)
	defer early.Close()
	r.ask(early, "/")
	r.replace(time.Hour)
	supervisortest.Eventually(t, "the attempt has begun", func() bool {
		conn := mustDial(r)
		defer conn.Close()
		fmt.Fprint(conn, "HEAD / HTTP/1.1\r\nHost: a\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead})
		return err == nil && response.Close
	})
	upload := mustDial(r)
	defer upload.Close()
	fmt.Fprint(upload, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\na")
	r.expect("/", "v1") // So the upload has been accepted.
	early.Close()
	time.Sleep(maxQuietWait + time.Second)
	r.expect("/", "v1")
	fmt.Fprint(upload, "b")
	if _, err := http.ReadResponse(bufio.NewReader(upload), nil); err != nil {
		t.Fatalf("the long request got %v", err)
	}
	upload.Close()
	r.awaitAdoption(p)
}

func TestASupervisorDoesNotHandOverWhileItHasAnotherProgram(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.serve(supervisortest.Command("v1"))
	next := r.startUnswitched(supervisortest.Command("v2"))
	r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_HandOver{}})
	time.Sleep(maxQuietWait)
	r.switchBy(longPermit(), next.Id)
	r.expect("/", "v2")
}

func TestNewClientsDoNotWaitForAClientThatStays(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.DrainMs = time.Hour.Milliseconds()
	r.serve(supervisortest.Command("v1"))
	head := func(conn net.Conn) (isLast bool) {
		fmt.Fprint(conn, "HEAD / HTTP/1.1\r\nHost: a\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead})
		if err != nil {
			t.Fatal(err)
		}
		return response.Close
	}
	staying := mustDial(r)
	defer staying.Close()
	head(staying)
	// Only an answer that is given during an attempt is the last on its connection.
	r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_HandOver{}})
	for range 20 {
		supervisortest.Eventually(t, "a new client is served during an attempt", func() bool {
			conn := mustDial(r)
			defer conn.Close()
			isLast := head(conn)
			if !isLast {
				r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_HandOver{}})
			}
			return isLast
		})
	}
}

func TestNewClientsDoNotWaitForAClientThatStaysAtAFormerAddress(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.moveAwayFromAClient()
	isServedDuringAnAttempt := func() bool {
		conn := mustDial(r)
		defer conn.Close()
		fmt.Fprint(conn, "HEAD / HTTP/1.1\r\nHost: a\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead})
		return err == nil && response.Close
	}
	supervisortest.Eventually(t, "a new client is served well into an attempt", func() bool {
		r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_HandOver{}})
		time.Sleep(maxQuietWait / 10) // An attempt that overlooked the client would have paused the front by then.
		return isServedDuringAnAttempt()
	})
}

// withHiddenProgram runs a test with a program whose open files its supervisor cannot see. Root sees them, so it runs the test in
// a process that may not trace others.
func withHiddenProgram(t *testing.T, test func(*rig, *api.Program)) {
	if mayTrace, _ := unix.PrctlRetInt(unix.PR_CAPBSET_READ, unix.CAP_SYS_PTRACE, 0, 0, 0); mayTrace == 1 && os.Geteuid() == 0 {
		t.Parallel()
		runtime.LockOSThread() // The thread ends with the test.
		if err := unix.Prctl(unix.PR_CAPBSET_DROP, unix.CAP_SYS_PTRACE, 0, 0, 0); err != nil {
			t.Skip(err)
		}
		if output, err := exec.Command(supervisortest.Command("")[0], "-test.run", "^"+t.Name()+"$").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	r := newRig(t, api.Run_FRONT_NONE)
	p := r.serve(supervisortest.Command("v1", supervisortest.Hides))
	supervisortest.Eventually(t, "the program has hidden", func() bool { return strings.Contains(r.log(), "is listening") })
	if _, err := os.Readlink(fmt.Sprintf("/proc/%d/fd/1", p.Pid)); err == nil {
		t.Skip("this process may trace any other")
	}
	test(r, p)
}

// The program would hang once it had filled the pipe.
func TestASupervisorStaysIfItsSuccessorCouldNotReadTheProgramsOutput(t *testing.T) {
	withHiddenProgram(t, func(r *rig, _ *api.Program) {
		pid := r.supervisorPID()
		r.order(&api.SupervisorOrder{Order: &api.SupervisorOrder_HandOver{}})
		time.Sleep(2 * maxQuietWait)
		if !r.seen.Alive(pid) {
			r.Error("the supervisor has handed over")
		}
	})
}

func TestAnAdoptedProgramWhoseOutputCannotBeReadIsToBeReplaced(t *testing.T) {
	withHiddenProgram(t, func(r *rig, p *api.Program) {
		r.killSupervisor()
		if adopted := r.awaitAdoption(p); adopted.Fault != api.Program_FAULT_HOST {
			r.Errorf("it is {%v}", adopted)
		}
	})
}

func TestAHandOverCutsNoRequestOfAServiceThatAlwaysHasOne(t *testing.T) {
	for _, front := range []api.Run_Front{api.Run_FRONT_HTTP, api.Run_FRONT_TCP} {
		t.Run(front.String(), func(t *testing.T) {
			r := newRig(t, front)
			r.run.DrainMs = (20 * time.Second).Milliseconds()
			p := r.serve(supervisortest.Command("v1", supervisortest.DiesOnSIGTERM))
			// The first client uses up the hand-over's drain. The second comes late in that time.
			r.beginUpload()
			r.replace(time.Hour)
			time.Sleep(15 * time.Second)
			finish := r.beginUpload()
			r.awaitAdoption(p)
			r.expect("/", "v1")
			r.serve(supervisortest.Command("v2"))
			if answer := finish(); answer != "v1!" {
				t.Errorf("the late request got %q", answer)
			}
			r.await(p.Id, forgotten)
			r.expect("/", "v2")
		})
	}
}

func TestASupervisorThatStaysForASwitchIsNotKilledForThat(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.DrainMs = 200
	r.serve([]string{"sleep", "300"})
	pid := r.supervisorPID()
	// Nobody passes these asks on, so to the agent it seems that the supervisor stays.
	heard := &answers{handOver: make(chan struct{}, 1)}
	heard.note(r.state.Load())
	answering.Store(filepath.Clean(r.dir), heard)
	const slack = 3 * time.Second
	r.replace(slack)
	<-heard.handOver
	heard.note(&api.SupervisorState{Programs: []*api.Program{r.state.Load().Programs[0], {Id: 99, Phase: api.Program_PHASE_STARTING}}})
	time.Sleep(slack + time.Second)
	settled := time.Now()
	heard.note(r.state.Load())
	if r.awaitDeath(pid); time.Since(settled) < slack {
		t.Errorf("it was killed %v after it could first have handed over", time.Since(settled))
	}
}

func TestACandidatesFailureBesideAHealthyProgramIsNotTheSupervisorsTrouble(t *testing.T) {
	for _, candidate := range []bool{true, false} {
		dir, heard := t.TempDir(), new(answers)
		answering.Store(dir, heard)
		heard.note(&api.SupervisorState{Programs: []*api.Program{
			{Id: 1, Phase: api.Program_PHASE_SERVING, Healthy: true},
			{Id: 2, Phase: api.Program_PHASE_ENDED, Fault: api.Program_FAULT_CRASHED, Candidate: candidate},
		}})
		if inTrouble(dir) == candidate {
			t.Errorf("with a candidate: %v, it is in trouble: %[1]v", candidate)
		}
	}
}
