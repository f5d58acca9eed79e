// Package sandbox runs a command that is less trusted than this node: a service's build command, or its analysis
// command.
//
// The command is started by a reaper, which is this same program run again. The reaper applies the restrictions. It
// kills everything that the command started once the command ends, the caller gives up or the caller dies.
package sandbox

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

// stopWait bounds the wait for a reaper that was told to stop, and for output that an escaped process holds open.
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

	view *View
}

// In returns the command as one that sees a view, which may be nil. The view's folder is mounted last, so Namespaces never hides it.
func (c Command) In(view *View) Command {
	c.view = view
	return c
}

// An ExitError says that the command ran and did not exit with 0.
type ExitError struct{ syscall.WaitStatus }

func (e *ExitError) Error() string {
	if e.Signaled() {
		return "signal: " + e.Signal().String()
	}
	return fmt.Sprint("exit status ", e.ExitStatus())
}

// A report is the reaper's answer: the command's status, or why it could not be started.
type report struct {
	Status  syscall.WaitStatus
	Failure string
}

// Run returns once the command and all that it started have gone. The command is killed if ctx ends.
func (c Command) Run(ctx context.Context, stdin io.Reader, stdout, stderr io.Writer) error {
	if c.Files != nil {
		var err error
		if c.Files, err = c.Files.withAbsolutePaths(); err != nil {
			return err
		}
	}
	if c.view != nil && c.Namespaces != nil {
		own := *c.Namespaces
		own.Mounts = append(slices.Clone(own.Mounts), Mount{Source: c.view.at, Target: c.view.at, Create: true, Writable: true})
		c.Namespaces = &own
	}
	// One socket carries the command to the reaper, and the report back. The reaper stops when that socket is closed,
	// so it also stops when this process dies.
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "reaper"), os.NewFile(uintptr(pair[1]), "caller")
	defer ours.Close()

	reaper := exec.CommandContext(ctx, "/proc/self/exe")
	reaper.Args, reaper.Dir = []string{reaperName}, "/"
	reaper.Env = []string{"PATH=" + os.Getenv("PATH"), "GORACE=atexit_sleep_ms=0"}
	reaper.Stdin, reaper.Stdout, reaper.Stderr = stdin, stdout, stderr
	reaper.ExtraFiles = []*os.File{theirs}
	reaper.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if c.Namespaces != nil {
		c.Namespaces.addTo(reaper.SysProcAttr)
	}
	reaper.Cancel = func() error { return syscall.Shutdown(pair[0], syscall.SHUT_WR) }
	reaper.WaitDelay = stopWait
	err = c.view.Do(reaper.Start)
	theirs.Close()
	if err != nil {
		return fmt.Errorf("starting the sandbox: %w", err)
	}

	var answer report
	err = gob.NewEncoder(ours).Encode(c)
	err = errors.Join(err, reaper.Wait())
	switch {
	case gob.NewDecoder(ours).Decode(&answer) != nil:
		// A command that runs as this node's own user can kill its reaper. That must count as a failure of the command,
		// not of the node.
		if status := reaper.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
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
