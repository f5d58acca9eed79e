package supervisor

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel kills all of a container when its init exits. The command is often a shell, which dies of the stop signal while its child
// saves. So the init of a program with data stays until the other processes have exited.

// signalSpread is how much later than the command the init may learn of a stop signal that was sent to both.
const signalSpread = 200 * time.Millisecond

// leftovers says how an init treats the processes that outlast the command.
type leftovers struct {
	StopSignal syscall.Signal
	MainFirst  bool
	Drain      time.Duration
}

// await is called by the init once the command has ended. Stopped has the init's own stop signals. After one of those the supervisor
// decides how long to wait. Otherwise the command has crashed, and the wait is one drain, since only its end tells the supervisor so.
func (l *leftovers) await(stopped <-chan os.Signal) {
	const everyOtherProcess = -1
	signalRest, giveUp := time.After(signalSpread), time.After(l.Drain)
	for unix.Kill(everyOtherProcess, 0) != unix.ESRCH {
		select {
		case <-stopped:
			stopped, giveUp = nil, nil
			if !l.MainFirst {
				signalRest = nil
			}
		case <-signalRest:
			_ = unix.Kill(everyOtherProcess, l.StopSignal)
		case <-giveUp:
			return
		case <-time.After(emptyPoll):
		}
	}
}
