package machine

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// isSupervisor reports whether a process is a supervisor, which runs one service's programs on a host.
func isSupervisor(pid int) bool { return runsCommand(pid, supervisorCommand) }

var supervisorCommand = []string{"fleetwave", "supervisor", "serve"}

// runsCommand reports whether a process's command line begins with some words.
func runsCommand(pid int, words []string) bool {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return strings.HasPrefix(string(text), strings.Join(words, "\x00")+"\x00")
}

// KillOwnSupervisor sends SIGKILL to the nearest supervisor among the ancestors of this process.
func KillOwnSupervisor() error {
	for pid := os.Getppid(); pid > 1; {
		if isSupervisor(pid) {
			return syscall.Kill(pid, syscall.SIGKILL)
		}
		s, _ := readStat(pid)
		pid = s.parent
	}
	return errors.New("there is no supervisor to kill")
}

func (m *Machine) running(words []string) []int {
	return slices.DeleteFunc(m.PIDs(Everything), func(pid int) bool { return !runsCommand(pid, words) })
}

// KillSupervisors sends SIGKILL to the machine's supervisors, and returns how many there were.
func (m *Machine) KillSupervisors() int { return m.KillCommand(supervisorCommand...) }

// KillCommand sends SIGKILL to the processes whose command line begins with some words, and returns how many there were.
func (m *Machine) KillCommand(words ...string) int {
	m.Usage()
	pids := m.running(words)
	for _, pid := range pids {
		syscall.Kill(pid, syscall.SIGKILL)
	}
	return len(pids)
}

// HoldSupervisors freezes the machine's supervisors, and returns how many there were. Thaw passes over them until
// release has been called. A supervisor that is started later, in the place of one of them, is not held.
func (m *Machine) HoldSupervisors() (count int, release func()) {
	pids := m.running(supervisorCommand)
	var lives []processID
	for _, pid := range pids {
		if s, ok := readStat(pid); ok {
			lives = append(lives, s.processID)
		}
	}
	hold := func(by int) {
		m.mu.Lock()
		defer m.mu.Unlock()
		for _, l := range lives {
			m.holds[l] += by
		}
	}
	hold(1)
	freeze(func() []int { return slices.Clone(pids) })
	return len(lives), func() { hold(-1) }
}

func (m *Machine) held(pid int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.holds) == 0 {
		return false
	}
	s, _ := readStat(pid)
	return m.holds[s.processID] > 0
}

// WatchSupervisors follows the supervisors that are running now, until stop is called. If one has died by then, stop returns the boot time
// at which they were all last seen alive, and otherwise zero.
func (m *Machine) WatchSupervisors() (stop func() time.Duration) {
	var alive []func() bool
	for _, pid := range m.running(supervisorCommand) {
		alive = append(alive, Follow(pid))
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan time.Duration, 1)
	go func() {
		defer close(result)
		for seen := clock.Boot(); wait.Sleep(ctx, 50*time.Millisecond); {
			now := clock.Boot()
			if slices.ContainsFunc(alive, func(alive func() bool) bool { return !alive() }) {
				result <- seen
				return
			}
			seen = now
		}
	}()
	return func() time.Duration {
		cancel()
		return <-result
	}
}
