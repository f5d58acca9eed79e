package contain

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// askedToStop has the signals by which a script ends a helper that it no longer needs.
var askedToStop = []unix.Signal{unix.SIGTERM, unix.SIGINT, unix.SIGHUP}

// isFailure reports whether a process has failed, and has not merely been told to stop. A shell passes a signal on as a status above 128.
func isFailure(how unix.WaitStatus) bool {
	if how.Signaled() {
		return !slices.Contains(askedToStop, how.Signal())
	}
	return how.ExitStatus() != 0 && !slices.Contains(askedToStop, unix.Signal(how.ExitStatus()-128))
}

// noteEnd takes how an orphan has ended. It needs mu.
func (r *subreaper) noteEnd(orphan status, how unix.WaitStatus) {
	for _, t := range r.trees {
		isItsOwn := len(r.trees) == 1 || orphan.group == t.first.pid
		if isItsOwn && isFailure(how) && !t.first.isAlive() {
			t.lateFailure = how
		}
	}
}

// LateFailure says how a process has failed that a container's first one had left behind, or is nil. Of an adopted container that is not known.
func LateFailure(c Container) error {
	t, isTree := c.(*tree)
	if !isTree {
		return nil
	}
	t.runtime.mu.Lock()
	defer t.runtime.mu.Unlock()
	if !t.adopted {
		t.runtime.reapOrphans()
	}
	switch how := t.lateFailure; {
	case how == 0:
		return nil
	case how.Signaled():
		return fmt.Errorf("was ended by the signal %s", unix.SignalName(how.Signal()))
	default:
		return fmt.Errorf("exited with status %d", how.ExitStatus())
	}
}
