package launcher

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// mishapEnv says what befalls a starter after its last reading of the clock.
const mishapEnv = "TEST_STARTER_MISHAP"

func TestMain(m *testing.M) {
	beforeExec = func() {
		switch os.Getenv(mishapEnv) {
		case "freeze":
			time.Sleep(time.Minute)
		case "crash":
			syscall.Exit(2)
		}
	}
	ExecIfStarter()
	os.Exit(m.Run())
}

// The lock that every fork takes stands for a freeze of the launcher just before it forks.
func TestAFrozenLauncherExecutesNoAgentAfterItsPermit(t *testing.T) {
	r := newRig(t)
	c := &child{Handover: Handover{To: r.agent("3.0.0", "exit"), PermitEnds: clock.Boot() + 500*time.Millisecond}}
	l := &launcher{Config: Config{Folder: r.folder}}
	done := make(chan error, 1)
	syscall.ForkLock.RLock()
	go func() { done <- l.start(c) }()
	stacks := make([]byte, 1<<20)
	forking := func() bool { return strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), "syscall.forkExec") }
	for len(done) == 0 && !forking() || clock.Boot() < c.PermitEnds {
		time.Sleep(10 * time.Millisecond)
	}

	watch, err := syscall.InotifyInit1(syscall.IN_CLOEXEC | syscall.IN_NONBLOCK)
	if err == nil {
		defer syscall.Close(watch)
		_, err = syscall.InotifyAddWatch(watch, r.folder.binary(c.To.SHA256), syscall.IN_OPEN)
	}
	syscall.ForkLock.RUnlock()
	if err := <-done; !errors.Is(err, errPermitEnded) {
		t.Errorf("the start ended with %v", err)
	}
	if err != nil {
		t.Skip("cannot watch the binary: ", err)
	}
	if n, _ := syscall.Read(watch, make([]byte, 1024)); n > 0 {
		t.Error("the agent was executed after its permit had ended")
	}
}

// The starter has no launcher here, as if that were frozen too.
func TestAFrozenStarterExecutesNoAgentAfterItsPermit(t *testing.T) {
	r := newRig(t)
	s := start{Path: r.folder.binary(r.agent("3.0.0", "exit").SHA256), PermitEnds: clock.Boot() + 500*time.Millisecond}
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	r.must(err)
	defer null.Close()
	starter := exec.Command(selfPath)
	starter.Env, starter.ExtraFiles = append(os.Environ(), envOf(startEnv, s), mishapEnv+"=freeze"), []*os.File{null, null}
	err = starter.Run()
	if _, noLog := os.Stat(r.log); noLog == nil {
		t.Errorf("the agent ran, and ended with %v", err)
	}
}

func TestAStartThatFailsIsNotTheAgentsFailure(t *testing.T) {
	for mishap, why := range map[string]string{"crash": "was not started: its starter died", "none": "was not started: permission denied"} {
		t.Run(mishap, func(t *testing.T) {
			t.Setenv(mishapEnv, mishap)
			r := newRig(t)
			r.must(r.folder.Write(Record{Confirmed: []Agent{r.agent("2.0.0", stops)}}))
			next := r.agent("3.0.0", stops)
			r.must(os.Chmod(r.folder.binary(next.SHA256), 0o444))
			r.expect(onTrial(next), "2.0.0", why)
		})
	}
}

func TestAnAgentThatAStarterBecameOutlivesItsPermitButNotItsLauncher(t *testing.T) {
	r := newRig(t)
	c := &child{Handover: onTrial(r.agent("3.0.0", `cat /proc/$$/timers >&3; echo {} >&3; exec sleep 600`))}
	l := &launcher{Config: Config{Folder: r.folder}}
	started := make(chan error)
	var launch func()
	launch = func() {
		runtime.LockOSThread() // The thread ends with the goroutine, unless it is the first one.
		if syscall.Gettid() == os.Getpid() {
			defer runtime.UnlockOSThread()
			finished := make(chan struct{})
			go func() { defer close(finished); launch() }()
			<-finished
			return
		}
		err := l.start(c)
		if err == nil {
			if _, ok := <-c.messages; !ok {
				err = errors.New("the agent has a timer")
			}
		}
		started <- err
	}
	go launch()
	err := <-started
	defer c.end()
	r.must(err)
	select {
	case <-c.messages: // The pipe has closed.
	case <-time.After(time.Minute):
		t.Error("the agent has outlived the thread that started it")
	}
}
