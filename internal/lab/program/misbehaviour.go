package program

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// This file has the behaviours in which a program misbehaves towards its host.

// envParent is set in a child that has forked away. It holds the history.Process of the parent, as whom the child logs.
const envParent = "LAB_PARENT"

// forkAway runs the server again in a session of its own, with no output, as a daemon would. The parent stays in the
// foreground until it is told to stop, and then exits without signalling its child.
func (s *server) forkAway(term <-chan os.Signal) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	parent, _ := json.Marshal(s.self)
	child := exec.Command(self, os.Args[1:]...)
	child.Env = append(os.Environ(), envParent+"="+string(parent))
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if inheritsSocket() {
		child.ExtraFiles = []*os.File{os.NewFile(firstListenFD, "inherited socket")}
	}
	// The child's input ends when this process does.
	if _, err := child.StdinPipe(); err != nil {
		return err
	}
	if err := child.Start(); err != nil {
		return err
	}
	s.self.Child = child.Process.Pid
	s.log(clock.Boot(), history.ForkedAway, nil)
	s.self.Child = 0

	ended := make(chan error, 1)
	go func() { ended <- child.Wait() }()
	select {
	case err := <-ended:
		return fmt.Errorf("the child that was serving has ended: %v", err)
	case <-term:
		s.log(clock.Boot(), history.Terminated, nil)
		return nil
	}
}

// awaitParent logs the end of the process that this one has forked away from.
func (s *server) awaitParent() {
	io.Copy(io.Discard, os.Stdin)
	s.log(clock.Boot(), history.Orphaned, nil)
}

// writeToBuild tries to add a file to the build, as an interpreter's cache does, and to truncate the payload. It logs
// each write that is let through, and carries on either way.
func (s *server) writeToBuild(dir string) {
	if os.WriteFile(filepath.Join(dir, "cache"), []byte(s.ID), 0o644) == nil {
		s.log(clock.Boot(), history.ChangedBuild, errors.New("it added a file"))
	}
	if os.Truncate(filepath.Join(dir, PayloadFile), s.SizeBytes/2) == nil {
		s.log(clock.Boot(), history.ChangedBuild, errors.New("it truncated its payload"))
	}
}
