package supervisor

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

// expectNoVerdict has the host keep a serving program from being checked for a while.
func (r *rig) expectNoVerdict(p *api.Program, hinder, mend func()) {
	hinder()
	supervisortest.Eventually(r, "the host says that it cannot check", func() bool {
		return r.program(p.Id).WhyUnchecked != "" || !r.program(p.Id).Healthy
	})
	if got := r.fresh(p.Id); !got.Unchecked || got.HealthySinceNs != 0 || got.Fault != api.Program_FAULT_UNSPECIFIED {
		r.Fatalf("the program is {%v}", got)
	}
	mendedAt := r.state.Load().AtNs
	mend()
	supervisortest.Eventually(r, "its healthy time starts again", func() bool { return r.program(p.Id).HealthySinceNs > mendedAt })
}

func TestAHealthCommandThatCannotBeStartedIsNeitherAPassNorAFailure(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.Health.Command, r.run.Health.Failures = []string{"true"}, 1
	r.expectNoVerdict(r.serve([]string{"sleep", "300"}), func() { r.touch("die") }, func() { os.Remove(filepath.Join(r.build, "die")) })
}

func TestACandidateThatOnlyRedirectsIsNeverReady(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.candidate, r.run.Health.HttpPath = true, "/elsewhere"
	for r.run.Health.StartTimeoutMs = 250; ; r.run.Health.StartTimeoutMs *= 2 { // On a busy machine it may not be listening yet.
		p := r.awaitFault(r.start(supervisortest.Command("v1")), api.Program_FAULT_NEVER_READY, "")
		if strings.Contains(p.Why, "answered 301, a redirect") {
			return
		} else if r.run.Health.StartTimeoutMs > supervisortest.Patience.Milliseconds() {
			t.Fatalf("it %s", p.Why)
		}
	}
}

func TestAGoodReleaseThatOnlyRedirectsServesButIsNotHealthy(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.run.Health.HttpPath, r.run.Health.Failures = "/elsewhere", 1
	p := r.serve(supervisortest.Command("v1"))
	r.expect("/", "v1")
	if p = r.fresh(p.Id); !strings.Contains(p.WhyUnchecked, "a redirect") || !p.Unchecked || p.HealthySinceNs != 0 || p.Why != "" {
		t.Errorf("the program is {%v}", p)
	}
}

func TestACheckThatLacksAFileDescriptorIsNeitherAPassNorAFailure(t *testing.T) {
	r := newRig(t, api.Run_FRONT_TCP)
	r.run.Health.Failures = 1
	p := r.serve(supervisortest.Command("v1"))
	var usual unix.Rlimit
	pid := r.supervisorPID()
	_ = unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &usual)
	r.expectNoVerdict(p,
		func() { _ = unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: usual.Max}, nil) },
		func() { _ = unix.Prlimit(pid, unix.RLIMIT_NOFILE, &usual, nil) })
}

// takeFileDescriptors leaves the supervisor none to open, as enough idle clients do.
func (r *rig) takeFileDescriptors() (giveBack func()) {
	var usual unix.Rlimit
	pid := r.supervisorPID()
	_ = unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &usual)
	_ = unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: usual.Max}, nil)
	return func() { _ = unix.Prlimit(pid, unix.RLIMIT_NOFILE, &usual, nil) }
}

func TestAListenerThatCannotBeInspectedIsNotTakenForAStrangers(t *testing.T) {
	r := newRig(t, api.Run_FRONT_TCP)
	r.run.Health.HttpPath, r.run.Health.Failures = "", 1
	// The program opens its socket anew, so the supervisor has to find out whose that is.
	const reopens = `
import os, socket, time
def listen(): return socket.create_server(("127.0.0.1", int(os.environ["PORT"])), reuse_port=True, backlog=4096)
first = listen()
while not os.path.exists("go"): time.sleep(0.01)
second = listen()
first.close()
open("../reopened", "w")
while True: second.accept()[0].close()`
	python, err := exec.LookPath("/usr/bin/python3")
	if err != nil {
		t.Skip("Python is not installed")
	}
	p := r.serve([]string{python, "-c", reopens})
	var giveBack func()
	r.expectNoVerdict(p, func() {
		giveBack = r.takeFileDescriptors()
		supervisortest.Eventually(t, "the checks have stopped", func() bool { return r.program(p.Id).Unchecked })
		r.touch("go")
		r.awaitFile("../reopened")
		time.Sleep(10 * fleet.Millis(r.run.Health.IntervalMs)) // This only gives the supervisor time to go wrong.
	}, func() { giveBack() })
}

func TestAProgramGetsItsStopSignalFromASupervisorThatLacksFileDescriptors(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.DrainMs = time.Hour.Milliseconds()
	p := r.serve([]string{"sh", "-c", "trap 'touch ../saved; exit' TERM; touch ../trapped; while :; do sleep 0.05; done"})
	r.awaitFile("../trapped")
	defer r.takeFileDescriptors()()
	r.stop(p.Id)
	r.awaitFile("../saved")
}

func TestAProgramsChildrenGetTheirSignalAndTheirDrainOnceThereAreFileDescriptors(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_NONE, func(r *rig) {
		r.run.DrainMs = time.Hour.Milliseconds()
		const child = `trap "touch ../saved; exit" TERM; touch ../trapped; while :; do sleep 0.05; done`
		p := r.serve([]string{"sh", "-c", "setsid sh -c '" + child + "' & wait"})
		r.awaitFile("../trapped")
		giveBack := r.takeFileDescriptors()
		r.stop(p.Id)
		r.awaitDeath(int(p.Pid))
		time.Sleep(100 * time.Millisecond) // This only gives the supervisor time to go wrong.
		if r.fresh(p.Id) == nil {
			r.Error("the program counts as gone while its child runs")
		}
		giveBack()
		r.awaitFile("../saved")
		r.await(p.Id, forgotten)
	})
}

func TestAProgramIsKilledByASupervisorThatLacksFileDescriptors(t *testing.T) {
	eachRuntime(t, api.Run_FRONT_NONE, func(r *rig) {
		r.run.DrainMs = 100
		p := r.serve([]string{"sh", "-c", "trap '' TERM; touch ../trapped; exec sleep 600"})
		r.awaitFile("../trapped")
		defer r.takeFileDescriptors()()
		r.stop(p.Id)
		r.awaitDeath(int(p.Pid))
	})
}

// awaitFile waits for a path from the build's folder.
func (r *rig) awaitFile(name string) {
	r.Helper()
	supervisortest.Eventually(r, "there is "+name, func() bool {
		_, err := os.Stat(filepath.Join(r.build, name))
		return err == nil
	})
}

func TestAProgramThatCouldNeverBeCheckedIsTheHostsFault(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.Health.Command, r.run.Health.StartTimeoutMs = []string{"false"}, 10_000
	id := r.start([]string{"sleep", "300"})
	supervisortest.Eventually(t, "it runs", func() bool { return strings.Contains(r.log(), "started as process") })
	r.touch("die")
	r.awaitFault(id, api.Program_FAULT_HOST, "could not be checked")
}

func TestOnlyAFreezeAndNotASlowCheckRestartsTheHealthyTime(t *testing.T) {
	s, p := newSupervisor(t.TempDir()), newProgram(nil, 0)
	now := time.Hour
	s.now, s.programs, s.serving = func() time.Duration { return now }, []*program{p}, p
	s.noteAwake(now)
	p.markReady(now, nil)
	p.healthySince = now
	healthySince := func() time.Duration { return time.Duration(s.state().Programs[0].HealthySinceNs) }

	for ; now < time.Hour+3*fleet.ReportLife; now += awakeEvery {
		s.noteAwake(now)
	}
	if healthySince() != 0 {
		t.Error("it proves its health while a check is overdue")
	}
	if s.recordCheck(p, nil); healthySince() != time.Hour {
		t.Errorf("after a slow check it is healthy since %v", healthySince())
	}
	now += 2 * fleet.ReportLife
	if s.recordCheck(p, nil); healthySince() != now {
		t.Errorf("after a freeze it is healthy since %v", healthySince())
	}
}
