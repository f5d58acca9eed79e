package supervisor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/tail"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// selfPath is this very binary, even after an upgrade has replaced the file.
const selfPath = "/proc/self/exe"

const (
	// emptyPoll is how often a container is checked for processes that have outlived its first one.
	emptyPoll = 10 * time.Millisecond

	// How much of a process's output is kept to explain its failure, and how much of that is quoted.
	tailBytes, quotedBytes = 16 << 10, 160
)

// A process is a command, started through the starter in a container of its own.
type process struct {
	pid        int
	output     tail.Buffer
	pipe       *outputPipe
	container  contain.Container
	limiter    contain.Limiter
	refusals   int // contain.Refusals, before the command began
	tether     *tether
	outputName string // what its output's pipe is called in /proc/PID/fd

	started context.Context // done once the starter has become the command
	exited  context.Context // done once the command's own process has exited
	err     error           // why it exited; nil for status 0
}

func startProcess(containers contain.Runtime, s spec, socket *os.File, log io.Writer) (*process, error) {
	control, theirControl, err := controlPair()
	if err != nil {
		return nil, err
	}
	defer theirControl.Close()
	output, theirOutput, err := os.Pipe()
	if err != nil {
		control.Close()
		return nil, fmt.Errorf("was not started: %w", err)
	}
	defer theirOutput.Close()
	// Programs such as nginx open /dev/stdout again. The pipe has no name, so only those who have it open gain by this.
	_ = theirOutput.Chmod(0o666)

	// The command can read from the pipe too, so that it gets no SIGPIPE while there is no supervisor.
	path := fmt.Sprint("/proc/self/fd/", theirOutput.Fd())
	outputName, _ := os.Readlink(path)
	if both, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
		defer both.Close()
		theirOutput = both
	}

	starter := starterCommand(theirOutput, socket, theirControl)
	release, err := addContainerFiles(starter, s.Container)
	if err != nil {
		control.Close()
		output.Close()
		return nil, fmt.Errorf("was not started: %w", err)
	}
	defer release()
	container, err := containers.Start(starter)
	if err != nil {
		control.Close()
		output.Close()
		return nil, fmt.Errorf("was not started: %w", err)
	}

	p := &process{pid: starter.Process.Pid, container: container, outputName: outputName, output: tail.Buffer{MaxBytes: tailBytes}}
	p.refusals = contain.Refusals(container)
	// The starter waits for its spec, so it starts nothing that is not contained, limited and tethered.
	if p.limiter, err = contain.Limit(container, p.pid, s.Limits); err == nil {
		err = applyFilter(s.portFilter, p.pid)
	}
	if err == nil {
		p.tether, err = newTether(p.pid, true)
	}
	if err != nil {
		_ = container.Stop(context.Background())
		_ = starter.Wait()
		control.Close()
		output.Close()
		return nil, fmt.Errorf("was not started: %w", err)
	}

	var markStarted, markExited context.CancelFunc
	p.started, markStarted = context.WithCancel(context.Background())
	p.exited, markExited = context.WithCancel(context.Background())
	p.pipe = passOn(io.MultiWriter(&p.output, log), output, s.secrets)
	s.Inherits = socket != nil
	go func() {
		p.err = awaitExit(starter.Process, control, s, markStarted)
		markExited()
	}()
	return p, nil
}

func controlPair() (ours, theirs *os.File, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("was not started: %w", err)
	}
	return os.NewFile(uintptr(pair[0]), "control"), os.NewFile(uintptr(pair[1]), "control"), nil
}

func starterCommand(output, socket, control *os.File) *exec.Cmd {
	return &exec.Cmd{
		Path:        selfPath,
		Args:        []string{"fleetwave", "supervisor", "launch"},
		Env:         []string{"GOMAXPROCS=1"},
		Stdin:       os.Stdin,
		Stdout:      output,
		Stderr:      output,
		ExtraFiles:  []*os.File{listenFD - 3: socket, controlFD - 3: control},
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
}

// awaitExit gives the starter its spec, waits for the process to exit, and returns why it did. Meanwhile it calls started if the
// starter becomes the command.
func awaitExit(child *os.Process, control *os.File, s spec, started func()) error {
	send := json.NewEncoder(control).Encode
	_ = send(s)
	var last starterStatus
	executing := false
	for in := json.NewDecoder(control); !last.Ended && in.Decode(&last) == nil; {
		switch {
		case last.Entering && s.Container != nil:
			_ = send(s.inside())
		case last.NeedsPermit:
			ends := s.renewPermit()
			s.PermitEnds = cmp.Or(ends, s.PermitEnds)
			_ = send(ends)
		case last.Executing:
			executing = true
		case last.Started:
			started()
		}
	}
	control.Close()
	// Both exec and the permit's timer close the connection. If it closed before the permit ended, exec did. If not, the process
	// shows which: a dying one gives up its memory before its files. In a container it is the init that sees this, and reports it.
	late := s.Container == nil && s.PermitEnds != 0 && clock.Boot() >= s.PermitEnds && !hasMemory(child.Pid)
	if s.Container == nil && last.Executing && !late {
		started()
	}

	if last.Ended {
		go child.Wait()
		return last.failure()
	}
	state, err := child.Wait()
	if err != nil {
		return hostError{err}
	}
	status := state.Sys().(syscall.WaitStatus)
	switch {
	case last.failure() != nil:
		return last.failure()
	case late && status.Signal() == syscall.SIGKILL:
		return errPermitEnded
	case !executing:
		return hostError{fmt.Errorf("was not started: its starter ended with %v", state)}
	case status.Signaled():
		return killedBy(status.Signal())
	case status.ExitStatus() != 0:
		return exitedWith(status.ExitStatus())
	}
	return nil
}

// exitedWith is the end of a process that has given a status.
type exitedWith int

func (e exitedWith) Error() string { return fmt.Sprint("exited with status ", int(e)) }

// killedBy is the end of a process that did not handle a signal.
type killedBy syscall.Signal

func (k killedBy) Error() string { return "was killed by " + unix.SignalName(syscall.Signal(k)) }

func hasMemory(pid int) bool {
	var pages int
	sizes, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	_, _ = fmt.Sscan(string(sizes), &pages)
	return pages > 0
}

// exitError says how the process ended, and quotes the line of its output that best explains that, and its last line.
func (p *process) exitError() error {
	err := p.err
	if err == nil {
		err = errors.New("exited with status 0")
	}
	p.pipe.awaitLastWords()
	switch cause, last := p.output.Cause(), strings.TrimSpace(p.output.LastLine()); {
	case cause != "" && cause != last:
		return fmt.Errorf("%w, after writing %q and last %q", err, tail.Shorten(cause, quotedBytes), tail.Shorten(last, quotedBytes/3))
	case last != "":
		return fmt.Errorf("%w, after writing %q", err, tail.Shorten(last, quotedBytes))
	}
	return err
}

// signal returns once all the processes in the container have had the signal, or the context has ended.
func (p *process) signal(ctx context.Context, signal syscall.Signal) {
	var known []int
	if p.exited.Err() == nil {
		known = []int{p.pid}
	}
	again := contain.Signal(p.container, signal, known...)
	for again != nil && wait.Sleep(ctx, emptyPoll) && !again() {
	}
}

// awaitGone reports whether all the processes in the container ended before the context did.
func (p *process) awaitGone(ctx context.Context) bool {
	if !wait.For(ctx, p.exited.Done()) {
		return false
	}
	for !contain.IsEmpty(p.container) {
		if !wait.Sleep(ctx, emptyPoll) {
			return false
		}
	}
	return true
}

// kill kills all the processes in the container, and returns once they are gone, however long that takes.
func (p *process) kill() {
	if missedSome := contain.Signal(p.container, syscall.SIGKILL) != nil; missedSome {
		// This kills the first process's group with no file descriptor, and may give back those that its clients take.
		p.tether.hold(true)
		p.tether.cut()
	}
	_ = p.container.Stop(context.Background())
	p.tether.cut()
	<-p.exited.Done()
	p.pipe.awaitLastWords()
}

// killWithin is kill, but goes on in the background if the context ends. A health command that hangs on a dead disk must
// not hold up the report that it has failed.
func (p *process) killWithin(ctx context.Context) {
	killed := make(chan struct{})
	go func() {
		p.kill()
		close(killed)
	}()
	wait.For(ctx, killed)
}

// A tether makes a process group die with the supervisor, even if the supervisor is killed and no agent is running. It
// is a pipe, both ends of which only the supervisor holds, and the kernel sends the group SIGKILL when either
// end closes. PR_SET_PDEATHSIG would not reach the program's children. A nil tether does nothing.
type tether struct {
	mu   sync.Mutex
	ends []int
}

func newTether(group int, held bool) (*tether, error) {
	t := &tether{ends: make([]int, 2)}
	if err := unix.Pipe2(t.ends, unix.O_CLOEXEC); err != nil {
		return nil, err
	}
	if err := errors.Join(t.set(unix.F_SETSIG, int(unix.SIGKILL)), t.set(unix.F_SETOWN, -group)); err != nil {
		t.cut()
		return nil, fmt.Errorf("tying it to the supervisor: %w", err)
	}
	t.hold(held)
	return t, nil
}

func (t *tether) set(setting, value int) (err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, fd := range t.ends {
		_, failure := unix.FcntlInt(uintptr(fd), setting, value)
		err = errors.Join(err, failure)
	}
	return err
}

// hold chooses whether the group is to die with the supervisor.
func (t *tether) hold(held bool) {
	if t != nil && held {
		_ = t.set(unix.F_SETFL, unix.O_ASYNC)
	} else if t != nil {
		_ = t.set(unix.F_SETFL, 0)
	}
}

func (t *tether) cut() {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, fd := range t.ends {
		unix.Close(fd)
	}
	t.ends = nil
}
