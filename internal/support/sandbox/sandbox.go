// Package sandbox runs a command that somebody less trusted than this node has chosen: a build, or a comparison.
//
// The command runs under a supervisor, which is this same program started again. The supervisor applies the
// restrictions, and kills everything that the command started once the command ends, the caller gives up or the caller
// dies.
package sandbox

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// stopWait bounds the wait for a supervisor that was told to stop, and for output that an escaped process holds open.
const stopWait = 10 * time.Second

// A Command says what to run, and what it may reach.
type Command struct {
	Args []string
	Dir  string
	Env  []string

	// User, if set, is who the command runs as. That needs root. The command cannot gain privileges, as by sudo.
	User *syscall.Credential
	// Namespaces, if set, hides the machine's other processes and temporary files. See CheckNamespaces.
	Namespaces *Namespaces
	// Files, if set, limits which files the command can open. That needs no root. See CheckLandlock.
	Files *Files
}

// An ExitError says that the command ran and did not exit with 0.
type ExitError struct{ syscall.WaitStatus }

func (e *ExitError) Error() string {
	if e.Signaled() {
		return "signal: " + e.Signal().String()
	}
	return fmt.Sprint("exit status ", e.ExitStatus())
}

// A report is the supervisor's answer: the command's status, or why it could not be started.
type report struct {
	Status  syscall.WaitStatus
	Failure string
}

// Run returns once the command and all that it started have gone. The command is killed if ctx ends.
func (c Command) Run(ctx context.Context, stdin io.Reader, stdout, stderr io.Writer) error {
	if c.Files != nil {
		var err error
		if c.Files, err = c.Files.anchored(); err != nil {
			return err
		}
	}
	// One socket carries the command there and the report back. The supervisor takes the end of its input for an order
	// to stop, so it also stops when this process dies.
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "supervisor"), os.NewFile(uintptr(pair[1]), "caller")
	defer ours.Close()

	supervisor := exec.CommandContext(ctx, "/proc/self/exe")
	supervisor.Args, supervisor.Dir = []string{supervisorName}, "/"
	supervisor.Env = []string{"PATH=" + os.Getenv("PATH"), "GORACE=atexit_sleep_ms=0"}
	supervisor.Stdin, supervisor.Stdout, supervisor.Stderr = stdin, stdout, stderr
	supervisor.ExtraFiles = []*os.File{theirs}
	supervisor.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if c.Namespaces != nil {
		supervisor.SysProcAttr.Cloneflags = syscall.CLONE_NEWPID | syscall.CLONE_NEWNS | syscall.CLONE_NEWIPC
	}
	supervisor.Cancel = func() error { return syscall.Shutdown(pair[0], syscall.SHUT_WR) }
	supervisor.WaitDelay = stopWait
	err = supervisor.Start()
	theirs.Close()
	if err != nil {
		return fmt.Errorf("starting the sandbox: %w", err)
	}

	var answer report
	err = gob.NewEncoder(ours).Encode(c)
	err = errors.Join(err, supervisor.Wait())
	switch {
	case gob.NewDecoder(ours).Decode(&answer) != nil:
		// A command that runs as this node's own user can kill its supervisor, which must not pass for the node's fault.
		if status := supervisor.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
			return &ExitError{status}
		}
		return fmt.Errorf("the sandbox ended without a report: %v", err)
	case answer.Failure != "":
		return errors.New(answer.Failure)
	case answer.Status != 0:
		return &ExitError{answer.Status}
	}
	return nil
}
