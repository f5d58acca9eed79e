package supervisor

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

// savesOnRequest takes until its folder has the file "go" to save its work. Its shell dies of the stop signal, and a second signal spoils the work.
var savesOnRequest = []string{"sh", "-c", `
	sh -c 'trap "echo saving; trap \"echo interrupted\" TERM; until [ -e go ]; do sleep 0.01; done; echo saved; exit" TERM
		echo running; while :; do sleep 0.05; done' &
	wait`}

func (r *rig) keepData() { r.run.Data, r.run.DrainMs = "db", time.Hour.Milliseconds() }

func (r *rig) expectSaved() {
	r.Helper()
	if log := r.log(); !strings.Contains(log, "saved") || strings.Contains(log, "interrupted") {
		r.Errorf("the log has:\n%s", log)
	}
}

func (r *rig) awaitLogTimes(text string, times int) {
	r.Helper()
	supervisortest.Eventually(r, "the log has "+text, func() bool { return strings.Count(r.log(), text) >= times })
}

func TestAKillIsReportedAlsoByLaterSupervisors(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	clean := r.serve(supervisortest.Command("v1"))
	r.run.DrainMs = 100
	stubborn := r.serve(supervisortest.Command("v2", supervisortest.IgnoresSIGTERM))
	if r.await(clean.Id, forgotten); r.state.Load().HasKilled {
		t.Fatal("a program that exited is reported as killed")
	}
	p := r.serve(supervisortest.Command("v3"))
	if r.await(stubborn.Id, forgotten); !r.state.Load().HasKilled || !strings.Contains(r.log(), "is killed: it had not exited") {
		t.Fatalf("the kill is not reported. The log has:\n%s", r.log())
	}
	supervisortest.Eventually(t, "the kill is on disk", func() bool { return isFile(filepath.Join(r.dir, killedName)) })
	r.killSupervisor()
	r.awaitAdoption(p)
	supervisortest.Eventually(t, "the next supervisor reports it", func() bool { return r.state.Load().HasKilled })
}

func TestAProgramWithDataFinishesSavingThoughItsSupervisorIsKilled(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_NONE, func(r *rig) {
		r.keepData()
		p := r.serve(savesOnRequest)
		r.awaitLog("running")
		r.stop(p.Id)
		r.awaitLog("saving")
		supervisortest.Eventually(r, "the signal is recorded", func() bool { return r.program(p.Id).GetSignalled() })
		for range 2 {
			r.disconnect()
			r.killSupervisor()
			r.connect()
			if left := r.fresh(p.Id); left.GetPhase() != api.Program_PHASE_DRAINING {
				r.Fatalf("the program that is saving is shown as {%v}, so another could start on its data", left)
			}
		}
		r.touch("go")
		r.await(p.Id, forgotten)
		r.expectSaved()
	})
}

func TestWhatIsLeftOfACrashedProgramWithDataFinishesSaving(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_NONE, func(r *rig) {
		r.keepData()
		p := r.serve(savesOnRequest)
		r.awaitLog("running")
		_ = syscall.Kill(int(p.Pid), syscall.SIGKILL)
		r.awaitLog("saving")
		if left := r.fresh(p.Id); left.Fault != api.Program_FAULT_CRASHED || left.Healthy || left.Phase == api.Program_PHASE_ENDED {
			r.Fatalf("the program that has crashed, and is still saving, is shown as {%v}", left)
		}
		r.touch("go")
		r.awaitFault(p.Id, api.Program_FAULT_CRASHED, "SIGKILL")
		r.expectSaved()
	})
}

func TestAProgramWithDataThatNeverServedIsDrainedAfterItsSupervisorIsKilled(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_NONE, func(r *rig) {
		r.keepData()
		p := r.startUnswitched(savesOnRequest)
		r.awaitLog("running")
		r.killSupervisor()
		r.awaitLog("saving")
		if left := r.fresh(p.Id); left.GetPhase() != api.Program_PHASE_DRAINING {
			r.Fatalf("the program that is saving is shown as {%v}", left)
		}
		r.touch("go")
		r.await(p.Id, forgotten)
		r.expectSaved()
	})
}

func TestAProgramWithDataThatOutlivesItsSupervisorUnswitchedGetsNoClient(t *testing.T) {
	eachFront(t, func(r *rig) {
		r.keepData()
		p := r.serve(supervisortest.Command("v1"))
		r.startUnswitched(supervisortest.Command("v2", supervisortest.IgnoresSIGTERM))
		r.killSupervisor()
		r.awaitAdoption(p)
		for range 20 {
			r.expect("/", "v1")
		}
	})
}

func TestAProgramThatIsSavingOutlastsADrainOfItsHostThatIsGivenUp(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.keepData()
	p := r.serve([]string{"sh", "-c", "trap 'touch ../signalled' TERM; echo running; while :; do sleep 0.05; done"})
	r.awaitLog("running")
	r.disconnect()
	r.killSupervisor()
	ctx, giveUp := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- Stop(ctx, r.dir) }()
	supervisortest.Eventually(t, "it is signalled", func() bool { return isFile(filepath.Join(r.build, "../signalled")) })
	giveUp()
	if err := <-stopped; err == nil {
		t.Error("the host is said to be drained")
	}
	r.connect()
	r.awaitAdoption(p)
}

func TestOnlySoManyProgramsDrainAtOnce(t *testing.T) {
	r := newRig(t, api.Run_FRONT_TCP)
	r.run.DrainMs, r.run.MaxDraining = time.Hour.Milliseconds(), 2
	var programs []*api.Program
	for i, habit := range []string{supervisortest.IgnoresSIGTERM, supervisortest.DiesOnSIGTERM, "", "", ""} {
		programs = append(programs, r.serve(supervisortest.Command(fmt.Sprint("v", i), habit)))
		client := mustDial(r)
		defer client.Close()
		r.ask(client, "/")
	}
	r.await(programs[0].Id, forgotten)
	r.await(programs[1].Id, forgotten)
	for _, p := range programs[2:4] {
		if now := r.fresh(p.Id); now.GetPhase() != api.Program_PHASE_DRAINING || now.Signalled {
			t.Errorf("a program that has a client and is within the bound is {%v}", now)
		}
	}
	if log := r.log(); strings.Count(log, "is killed: later programs were draining") != 1 {
		t.Errorf("only the program that ignores its signal was to be killed. The log has:\n%s", log)
	}
}

func TestNoProgramWithDataIsKilledToMakeRoom(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.keepData()
	r.run.MaxDraining = 1
	first := r.serve(savesOnRequest)
	for running := range 2 {
		r.awaitLogTimes("running", running+1)
		r.serve(savesOnRequest)
	}
	r.awaitFault(r.start(savesOnRequest), api.Program_FAULT_HOST, "2 earlier programs have yet to exit")
	r.touch("go")
	r.await(first.Id, forgotten)
	r.awaitLogTimes("saved", 2)
	r.serve(savesOnRequest)
}

func TestTheStopSignalGoesToTheMainProcessFirstAlsoWithoutASupervisor(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.SignalMainFirst, r.run.DrainMs = true, time.Hour.Milliseconds()
	r.serve([]string{"sh", "-c", `sleep 300 & trap 'touch ../stopping' TERM
		sh -c 'echo running; until [ -e go ]; do sleep 0.01; done; touch ../finished' & job=$!
		wait $job; wait $job`})
	r.awaitLog("running")
	r.disconnect()
	r.killSupervisor()
	stopped := make(chan error, 1)
	go func() { stopped <- Stop(t.Context(), r.dir) }()
	supervisortest.Eventually(t, "it is signalled", func() bool { return isFile(filepath.Join(r.build, "../stopping")) })
	r.touch("go")
	if err := <-stopped; err != nil || !isFile(filepath.Join(r.build, "../finished")) {
		t.Errorf("its job did not finish, or the drain failed with %v", err)
	}
}

func TestTheStopSignalCanGoToTheMainProcessFirst(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_NONE, func(r *rig) {
		r.run.SignalMainFirst, r.run.DrainMs = true, time.Hour.Milliseconds()
		// The worker lets its job finish, and leaves a helper behind.
		p := r.serve([]string{"sh", "-c", `sleep 300 & trap 'echo stopping' TERM
			sh -c 'echo running; until [ -e go ]; do sleep 0.01; done' & job=$!
			wait $job; wait $job; echo "the job ended with $?"`})
		r.awaitLog("running")
		r.stop(p.Id)
		r.awaitLog("stopping")
		r.touch("go")
		if r.await(p.Id, forgotten); !strings.Contains(r.log(), "the job ended with 0") {
			r.Errorf("the log has:\n%s", r.log())
		}
	})
}

// beginUpload returns once the program is reading a request. The function ends that, and returns the last of the answer.
func (r *rig) beginUpload() (finish func() string) {
	client := mustDial(r)
	r.Cleanup(func() { client.Close() })
	in := bufio.NewReader(client)
	fmt.Fprint(client, "POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n")
	if _, err := http.ReadResponse(in, nil); err != nil {
		r.Fatal(err)
	}
	return func() string {
		defer client.Close()
		_ = client.SetDeadline(time.Now().Add(supervisortest.Patience))
		fmt.Fprint(client, "!")
		answer, _ := in.ReadString('!')
		return answer[strings.LastIndex(answer, "\n")+1:]
	}
}

func TestLaterSwitchesCutNoRequestUnlessTheFileStatesABound(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.DrainMs = time.Hour.Milliseconds()
	var uploads []func() string
	for i := range 5 {
		r.serve(supervisortest.Command(fmt.Sprint("v", i), supervisortest.DiesOnSIGTERM))
		uploads = append(uploads, r.beginUpload())
	}
	time.Sleep(hurriedExit + time.Second) // This is how long the requests take.
	for i, finish := range uploads {
		if answer := finish(); answer != fmt.Sprint("v", i, "!") {
			t.Errorf("request %d got %q", i, answer)
		}
	}
}

func TestAStreamDoesNotPutOffTheSignalOfAProgramThatIsHurried(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.DrainMs = time.Hour.Milliseconds()
	var programs []*api.Program
	for i := range 5 {
		programs = append(programs, r.serve(supervisortest.Command(fmt.Sprint("v", i))))
		client := mustDial(r)
		defer client.Close()
		fmt.Fprint(client, "GET /upgrade HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: echo\r\n\r\n")
		if _, err := http.ReadResponse(bufio.NewReader(client), nil); err != nil {
			t.Fatal(err)
		}
	}
	r.await(programs[0].Id, forgotten)
}
