package launcher

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// A process can be frozen for any length of time between reading the clock and calling exec. So an agent that needs a permit is started
// as a program is: by a starter, a second run of this binary, which has the kernel kill it when the permit ends. A successful exec deletes that timer.

const (
	// startEnv carries a start to a starter. To statusFD, which exec closes, that writes executing, and then any error.
	startEnv  = "FLEETWAVE_START"
	statusFD  = pipeFD + 1
	executing = "executing\n"
)

// A start is what a starter is to execute, and by when on the boot clock.
type start struct {
	Path       string
	PermitEnds time.Duration
}

var errPermitEnded = errors.New("its permit ran out first")

// beforeExec is where tests freeze the starter, or make it die.
var beforeExec = func() {}

// startWithinPermit returns once a starter has become the agent. After an error, the caller must end the process, if there is one.
func startWithinPermit(s start, attr syscall.ProcAttr) (pid int, err error) {
	in, out, err := os.Pipe()
	if err != nil {
		return 0, err
	}
	defer in.Close()
	attr.Env, attr.Files = append(slices.Clip(attr.Env), envOf(startEnv, s)), append(slices.Clip(attr.Files), out.Fd())
	pid, err = syscall.ForkExec(selfPath, os.Args, &attr)
	out.Close()
	if err != nil {
		return 0, err
	}
	_ = in.SetReadDeadline(time.Now().Add(s.PermitEnds - clock.Boot()))
	status, err := io.ReadAll(in)
	switch why, announced := strings.CutPrefix(string(status), executing); {
	case err != nil || clock.Boot() >= s.PermitEnds: // The timer closes the pipe just as exec does.
		return pid, errPermitEnded
	case why != "":
		return pid, errors.New(why)
	case !announced:
		return pid, errors.New("its starter died")
	}
	return pid, nil
}

// ExecIfStarter is the first thing that this binary does. It returns only if the process is not a launcher's starter.
func ExecIfStarter() {
	var s start
	if !takeEnv(startEnv, &s) {
		return
	}
	syscall.CloseOnExec(statusFD)
	status := os.NewFile(statusFD, "status")
	fmt.Fprint(status, s.exec(status))
	os.Exit(1)
}

// exec replaces this process with the agent. It returns only if it fails.
func (s start) exec(status io.Writer) error {
	// The agent must die with its launcher. That setting is a thread's, and only the thread that calls exec lives on.
	runtime.LockOSThread()
	if err := errors.Join(unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0), clock.DieAt(s.PermitEnds)); err != nil {
		return err
	}
	// A timer set in the past fires soon, but perhaps not before exec.
	if clock.Boot() >= s.PermitEnds {
		return errPermitEnded
	}
	beforeExec()
	fmt.Fprint(status, executing)
	return syscall.Exec(s.Path, os.Args, os.Environ())
}
