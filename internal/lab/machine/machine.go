// Package machine makes one computer behave as many. A Machine is a node's processes under a small init of their own,
// so that they can be frozen, killed and measured together, and none outlives the lab.
package machine

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A Config describes a machine.
type Config struct {
	// Command is the main process. Env is added to the lab's own environment.
	Command []string
	Env     []string
	Log     *os.File
	// Within starts a process inside the machine's network.
	Within func(func() error) error
	// Exited, if set, is called if the main process exits by itself.
	Exited func(status string)
	// Unwatched says to look at an agent's memory only when Usage is called.
	Unwatched bool
}

// A Machine is safe for concurrent use.
type Machine struct {
	init   *exec.Cmd
	orders io.WriteCloser
	binary os.FileInfo

	starting sync.Mutex
	started  chan struct{}

	mu           sync.Mutex
	main         int // 0 while there is none
	cpu          map[processID]time.Duration
	peakRSSBytes int64
	pinsBuilds   bool // the main process has been seen with locked memory
	// holds counts, for a process, the faults that keep it frozen when the rest of the machine is thawed.
	holds map[processID]int
}

// Boot starts a machine's init, but not yet its main process.
func Boot(c Config) (*Machine, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	m := &Machine{started: make(chan struct{}, 1), cpu: map[processID]time.Duration{}, holds: map[processID]int{}}
	if m.binary, err = os.Stat(c.Command[0]); err != nil {
		return nil, err
	}
	m.init = exec.Command(self, append([]string{InitCommand}, c.Command...)...)
	m.init.Env, m.init.Stderr = append(os.Environ(), c.Env...), c.Log
	// A Ctrl-C is for the lab, which ends its machines in its own time.
	m.init.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if m.orders, err = m.init.StdinPipe(); err != nil {
		return nil, err
	}
	news, err := m.init.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := c.Within(m.init.Start); err != nil {
		return nil, err
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		m.listen(news, c.Exited)
	}()
	if slices.Contains(c.Command, "agent") && !c.Unwatched {
		go m.sampleMemory(ended)
	}
	return m, nil
}

func (m *Machine) listen(news io.Reader, exited func(string)) {
	defer close(m.started)
	for lines := bufio.NewScanner(news); lines.Scan(); {
		number, status, ended := strings.Cut(lines.Text(), " ")
		pid, _ := strconv.Atoi(number)
		m.mu.Lock()
		switch {
		case !ended:
			m.main = pid
			m.started <- struct{}{}
		case m.main == pid:
			m.main = 0
			if exited != nil {
				go exited(status)
			}
		}
		m.mu.Unlock()
	}
}

// Start starts the main process, unless it is running.
func (m *Machine) Start() error {
	m.starting.Lock()
	defer m.starting.Unlock()
	if len(m.PIDs(Main)) > 0 {
		return nil
	}
	fmt.Fprintln(m.orders)
	if _, ok := <-m.started; !ok {
		return errors.New("its init has ended: see its log")
	}
	return nil
}

// A Scope is some of a machine's processes.
type Scope bool

const (
	Everything Scope = false
	Main       Scope = true
)

// PIDs lists the processes of a scope, parents first.
func (m *Machine) PIDs(s Scope) []int {
	if s == Everything {
		return descendants(m.init.Process.Pid)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.main == 0 {
		return nil
	}
	return withLaunched(m.main)
}

// withLaunched returns a main process and, if it is a launcher, the agent that it runs. The two have the same arguments.
func withLaunched(main int) []int {
	arguments := func(pid int) string {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		return string(text)
	}
	own := arguments(main)
	if !strings.Contains(own, "\x00agent\x00") {
		return []int{main}
	}
	return append([]int{main}, slices.DeleteFunc(children(main), func(pid int) bool { return arguments(pid) != own })...)
}

// InitPID is the process that all the others descend from.
func (m *Machine) InitPID() int { return m.init.Process.Pid }

// Freeze stops processes where they are.
func (m *Machine) Freeze(s Scope) { freeze(func() []int { return m.PIDs(s) }) }

// Thaw lets them go on, except for those that are held, and for the main process if it is to stay frozen.
func (m *Machine) Thaw(exceptMain bool) {
	main := m.PIDs(Main)
	// The kernel's list of a process's children can miss one while another exits, and that one would stay frozen for good.
	for _, pid := range slices.Concat(main, m.PIDs(Everything), m.PIDs(Everything)) {
		if !m.held(pid) && !(exceptMain && slices.Contains(main, pid)) {
			syscall.Kill(pid, syscall.SIGCONT)
		}
	}
}

// Kill ends processes at once, and waits until they are gone. They are frozen first, so none sees another die.
func (m *Machine) Kill(s Scope) error {
	m.Freeze(s)
	m.Usage()
	main := m.PIDs(Main)
	m.mu.Lock()
	m.main = 0
	m.mu.Unlock()
	return kill(func() (pids []int) {
		for _, pid := range m.PIDs(Everything) {
			if s == Everything || slices.Contains(main, pid) {
				pids = append(pids, pid)
			}
		}
		return pids
	})
}

// Usage is what a machine has used since it was booted.
type Usage struct {
	// CPU is user and system time of the processes that run the main process's binary, and so not that of the programs
	// and build commands that they start.
	CPU time.Duration
	// These are of the main process, together with the agent that it runs if it is a launcher.
	RSSBytes, PeakRSSBytes int64
}

// Usage looks at the living processes, and remembers them for when they are gone.
func (m *Machine) Usage() (u Usage) {
	pids, main := m.PIDs(Everything), m.PIDs(Main)
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, pid := range pids {
		binary, err := os.Stat(fmt.Sprintf("/proc/%d/exe", pid))
		if err != nil || !os.SameFile(binary, m.binary) && !slices.Contains(main, pid) && !isSupervisor(pid) {
			continue
		}
		if s, ok := readStat(pid); ok {
			m.cpu[s.processID] = s.cpu
		}
	}
	u.RSSBytes = m.noteMemory(main)
	for _, cpu := range m.cpu {
		u.CPU += cpu
	}
	u.PeakRSSBytes = m.peakRSSBytes
	return u
}

// Close ends everything on the machine.
func (m *Machine) Close() {
	m.mu.Lock()
	m.main = 0
	m.mu.Unlock()
	m.orders.Close()
	m.init.Wait()
}
