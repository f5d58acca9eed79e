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
// reported as unresponsive, and at last killed. Its programs die with it, and the next start brings a new supervisor.
func (c *Client) watch(states <-chan *api.SupervisorState, ping chan struct{}) {
	var told *api.SupervisorState
	for silence := 0; ; {
		select {
		case state, open := <-states:
			if !open {
				return
			}
			if silence = 0; !sameButForTime(state, told) {
				told = state
				c.tell(told)
			}
		case <-time.After(silenceTick):
			switch silence++; {
			case silence == pingAfterTicks:
				wait.Nudge(ping)
			case silence == unresponsiveAfterTicks && told != nil:
				told = unresponsive(told)
				c.tell(told)
			case silence >= killAfterTicks:
				kill(c.dir)
			}
		}
	}
}

// sameButForTime recognises the answer to a ping, which is not worth waking the agent for.
func sameButForTime(a, b *api.SupervisorState) bool {
	a = proto.CloneOf(a)
	a.AtNs = b.GetAtNs()
	return proto.Equal(a, b)
}

// unresponsive returns what is left of a state when nobody checks the programs or passes clients to them.
func unresponsive(last *api.SupervisorState) *api.SupervisorState {
	state := proto.CloneOf(last)
	state.Unresponsive = true
	for _, p := range state.Programs {
		p.Healthy, p.HealthySinceNs = false, 0
	}
	return state
}

// kill ends the supervisor in dir. It has to be searched for: it may never have spoken to this agent, and its socket and its
// lock both name the agent that started it. It is the supervisor process that holds this very folder open.
func kill(dir string) {
	folder, err := os.Stat(dir)
	if err != nil {
		return
	}
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, path := range processes {
		if line, _ := os.ReadFile(path + "/cmdline"); !strings.HasPrefix(string(line), "fleetwave\x00supervisor\x00serve\x00") {
			continue
		}
		// The handle is taken before the last look, so that the signal cannot reach a later process with the same id.
		pid, _ := strconv.Atoi(filepath.Base(path))
		process, _ := os.FindProcess(pid)
		if held, err := os.Stat(fmt.Sprintf("%s/fd/%d", path, lockFD)); err == nil && os.SameFile(held, folder) {
			_ = process.Kill()
		}
		_ = process.Release()
	}
}
