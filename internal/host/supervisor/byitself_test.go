package supervisor

import (
	"fmt"
	"syscall"
	"testing"
)

func TestOnlyAProgramsOwnErrorCountsAsEndingByItself(t *testing.T) {
	for end, want := range map[error]bool{
		exitedWith(1): true, exitedWith(2): true, exitedWith(255): true, killedBy(syscall.SIGSEGV): true, exitedWith(128 + syscall.SIGABRT): true,
		exitedWith(0): false, killedBy(syscall.SIGKILL): false, killedBy(syscall.SIGTERM): false, exitedWith(128 + syscall.SIGKILL): false,
		errUnknownEnding: false, errDaemon: false,
	} {
		if got := endedByItself(fmt.Errorf("%w, after writing something", end)); got != want {
			t.Errorf("for a program that %v, it is %v", end, got)
		}
	}
}
