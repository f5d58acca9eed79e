package launcher

import (
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// The lock that every fork takes stands for a freeze just after the launcher has read the clock.
func TestBugW19AFrozenLauncherExecutesAnAgentAfterItsPermit(t *testing.T) {
	r := newRig(t)
	c := &child{Handover: Handover{To: r.agent("3.0.0", "exit"), PermitEnds: clock.Boot() + time.Hour}}
	l := &launcher{Config: Config{Folder: r.folder}}
	done := make(chan error)
	syscall.ForkLock.RLock()
	go func() { done <- l.start(c) }()
	for stacks := make([]byte, 1<<20); !strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), "syscall.forkExec"); {
		time.Sleep(time.Millisecond)
	}

	c.PermitEnds = clock.Boot()
	watch, err := syscall.InotifyInit1(syscall.IN_CLOEXEC | syscall.IN_NONBLOCK)
	r.must(err)
	defer syscall.Close(watch)
	_, err = syscall.InotifyAddWatch(watch, r.folder.binary(c.To.SHA256), syscall.IN_OPEN)
	r.must(err)
	syscall.ForkLock.RUnlock()
	err = <-done
	if n, _ := syscall.Read(watch, make([]byte, 1024)); n > 0 {
		t.Errorf("the agent was executed after its permit had ended, and only then ended: %v", err)
	}
}
