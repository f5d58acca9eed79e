package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A supervisor's silence is counted in ticks and not read from a clock, so that a freeze of the whole host counts as one
// tick however long it lasts.
const (
	silenceTick = fleet.SupervisorPingAfter

	pingAfterTicks         = 1
	unresponsiveAfterTicks = int(fleet.SupervisorUnresponsiveAfter / silenceTick)
	killAfterTicks         = int(fleet.SupervisorKillAfter / silenceTick)
)

// watch passes the supervisor's states on to the agent until there are no more. A supervisor that falls silent is pinged, then
// reported as unresponsive, and at last killed. Its successor adopts the serving program.
func (c *Client) watch(states <-chan *api.SupervisorState, ping chan struct{}) {
	var last *api.SupervisorState
	for silence := 0; ; {
		tick := silenceTick
		if silence == 0 { // All of an agent's supervisors are pinged at the same moment, so that it wakes once for them all.
			tick -= clock.Boot() % silenceTick
		}
		select {
		case state, open := <-states:
			if !open {
				return
			}
			silence = 0
			if !equalExceptTime(state, last) {
				last = state
				c.tell(last)
			}
		case <-time.After(tick):
			silence++
			switch {
			case silence == pingAfterTicks:
				wait.Nudge(ping)
			case silence == unresponsiveAfterTicks && last != nil:
				last = unresponsive(last)
				c.tell(last)
			case silence >= killAfterTicks:
				kill(c.dir)
			}
		}
	}
}

// equalExceptTime recognises the answer to a ping, for which the agent need not be woken.
func equalExceptTime(a, b *api.SupervisorState) bool {
	a = proto.CloneOf(a)
	a.AtNs = b.GetAtNs()
	return proto.Equal(a, b)
}

// unresponsive returns the last state with every program marked unhealthy: a frozen or dead supervisor neither checks its
// programs nor passes clients to them.
func unresponsive(last *api.SupervisorState) *api.SupervisorState {
	state := proto.CloneOf(last)
	state.Unresponsive = true
	for _, p := range state.Programs {
		p.Healthy, p.HealthySinceNs = false, 0
	}
	return state
}

// kill kills the supervisor in dir, which it finds by searching /proc for the supervisor that holds that folder open.
// There is no easier way: the supervisor may never have answered this agent, and the kernel attributes its socket and
// its lock to the agent that created them.
func kill(dir string) {
	holds := func(process string, fd int, path string) bool {
		folder, _ := os.Stat(path)
		held, err := os.Stat(fmt.Sprintf("%s/fd/%d", process, fd))
		return err == nil && os.SameFile(held, folder)
	}
	killEach("", func(path, _ string) bool { return holds(path, lockFD, dir) || holds(path, runLockFD, runDirOf(dir)) })
}

// killEach kills each supervisor whose folder begins with a prefix, and whose path in /proc matches.
func killEach(prefix string, matches func(path, dir string) bool) {
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, path := range processes {
		line, _ := os.ReadFile(path + "/cmdline")
		dir, ok := strings.CutPrefix(strings.TrimSuffix(string(line), "\x00"), "fleetwave\x00supervisor\x00serve\x00")
		if !ok || !strings.HasPrefix(dir, prefix) {
			continue
		}
		// The process handle is taken before the check, so that the signal cannot reach a later process with the same
		// id.
		pid, _ := strconv.Atoi(filepath.Base(path))
		process, _ := os.FindProcess(pid)
		if matches(path, dir) {
			_ = process.Kill()
		}
		_ = process.Release()
	}
}
