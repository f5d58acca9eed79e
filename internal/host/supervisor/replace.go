package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A supervisor outlives the agent that started it, but follows its agent's version. This is the agent's side of that: it asks a supervisor
// to hand over (handover.go), and kills one that does not. Either way the successor adopts the program.

// Origin names the agent that this process is. Each supervisor that it starts carries that name. Set it before the first Connect.
var Origin string

const originEnv = "ORIGIN"

// handOverSlack is what a hand-over may take besides two drains. A supervisor that is busy with switches is asked again that often.
const handOverSlack = 30 * time.Second

// A replacement is the work of replacing some of the supervisors of the folders within parent.
type replacement struct {
	parent  string
	matches func(procPath string) bool
	// faulty says that the supervisors may be at fault if anything fails under them, and are then killed at once. They are not asked.
	faulty bool
	slack  time.Duration
}

// ReplaceOutdated replaces the supervisors of the folders within parent that run another binary than this process. It returns when none
// is left, or the context ends.
func ReplaceOutdated(ctx context.Context, parent string) {
	replacement{parent: parent, matches: runsAnotherBinary, slack: handOverSlack}.run(ctx)
}

func runsAnotherBinary(procPath string) bool {
	own, _ := os.Stat(selfPath)
	theirs, err := os.Stat(procPath + "/exe")
	return err == nil && !os.SameFile(own, theirs)
}

// ReplaceByOrigin kills a supervisor whose Origin is a withdrawn agent, if anything fails under it before ReplaceOutdated has replaced it.
func ReplaceByOrigin(ctx context.Context, parent string, withdrawn func(origin string) bool) {
	matches := func(procPath string) bool {
		environment, _ := os.ReadFile(procPath + "/environ")
		for variable := range strings.SplitSeq(string(environment), "\x00") {
			if origin, ok := strings.CutPrefix(variable, originEnv+"="); ok {
				return withdrawn(origin)
			}
		}
		return false
	}
	replacement{parent: parent, matches: matches, faulty: true}.run(ctx)
}

// run spares a supervisor that has not answered its client, since nobody else has its sockets yet.
func (r replacement) run(ctx context.Context) {
	asked := map[string]time.Time{}     // when each folder's supervisor was first asked while it could have complied
	lastAsked := map[string]time.Time{} // and when it was last asked
	for spared := true; spared; spared = spared && wait.Sleep(ctx, troubleLasts/5) {
		spared = false
		killEach(r.parent+"/", func(path, dir string) (kill bool) {
			if !r.matches(path) || hasGivenWay(path) {
				return false
			}
			defer func() { spared = spared || !kill }()
			if waitsForDisk(path) {
				return false // It still passes clients on. Neither a hand-over nor a kill could end it, and no successor serves until it has ended.
			} else if r.faulty {
				return inTrouble(dir)
			}
			p, since := settledProgram(dir)
			if p == nil || since.After(asked[dir]) {
				delete(asked, dir) // It was right to stay, and is asked again.
			}
			if first := p != nil && asked[dir].IsZero(); first || time.Since(lastAsked[dir]) >= r.slack {
				askToHandOver(dir)
				if lastAsked[dir] = time.Now(); first {
					asked[dir] = lastAsked[dir]
				}
			}
			overdue := p != nil && time.Since(asked[dir]) > 2*fleet.Millis(p.Release.GetRun().GetDrainMs())+r.slack
			return overdue && outlivesItsSupervisor(dir)
		})
	}
}

// waitsForDisk reports whether a thread of a process is in a wait that no signal ends.
func waitsForDisk(procPath string) bool {
	threads, _ := filepath.Glob(procPath + "/task/*/status")
	return slices.ContainsFunc(threads, func(path string) bool {
		status, _ := os.ReadFile(path)
		return strings.Contains(string(status), "\nState:\tD")
	})
}

// settledProgram returns the only program of a folder's supervisor, if that serves and is healthy, and since when that has been so.
func settledProgram(dir string) (*api.Program, time.Time) {
	if found, ok := answering.Load(filepath.Clean(dir)); ok {
		if s := found.(*answers).settled.Load(); s != nil {
			return s.program, s.since
		}
	}
	return nil, time.Time{}
}

type settlement struct {
	program *api.Program
	since   time.Time
}

// outlivesItsSupervisor reports whether a successor could adopt a folder's serving program, and read its output.
func outlivesItsSupervisor(dir string) bool {
	survivor := readRecord(runDirOf(dir)).survivor(dir)
	if survivor == nil {
		return false
	}
	handle, err := unix.PidfdOpen(survivor.PID, 0)
	if err != nil {
		return false
	}
	unix.Close(handle)
	_, err = os.Readlink(fmt.Sprintf("/proc/%d/exe", survivor.PID))
	return err == nil
}

// askToHandOver does nothing unless a client of this process is connected to the folder's supervisor.
func askToHandOver(dir string) {
	if found, ok := answering.Load(filepath.Clean(dir)); ok {
		wait.Nudge(found.(*answers).handOver)
	}
}

// answering has an *answers for each folder whose supervisor has sent this process a state, and with it its sockets.
var answering sync.Map

// troubleLasts is how long a program's fault is remembered. The agent takes such a program off the list at once.
const troubleLasts = 5 * time.Second

// overrunAllowed is how long a start or a drain may outlast its limit, or a ready program wait for its switch, before the supervisor
// is taken to be stuck.
const overrunAllowed = 2 * time.Minute

// answers is what a supervisor's states have shown.
type answers struct {
	sound    atomic.Bool                // a healthy program has the traffic, or one is on its way to it
	draining atomic.Bool                // a program is draining, which a kill could cut short
	settled  atomic.Pointer[settlement] // the only program, if that serves and is healthy
	fault    atomic.Pointer[time.Time]  // when a program with a fault was last listed
	since    map[programPhase]int64     // the time of the first state that showed each; only note uses it
	handOver chan struct{}              // has the supervisor asked to hand over
}

type programPhase struct {
	program uint64
	phase   api.Program_Phase
}

func (a *answers) note(state *api.SupervisorState) {
	var sound, draining bool
	since := map[programPhase]int64{}
	for _, p := range state.Programs {
		key, run := programPhase{p.Id, p.Phase}, p.Release.GetRun()
		since[key] = cmp.Or(a.since[key], state.AtNs)
		within := func(limit time.Duration) bool { return time.Duration(state.AtNs-since[key]) < limit+overrunAllowed }
		switch p.Phase {
		case api.Program_PHASE_STARTING:
			// One that runs out of time is drained in this phase.
			sound = sound || run.GetOnce() || within(fleet.Millis(run.GetHealth().GetStartTimeoutMs()+run.GetDrainMs()))
		case api.Program_PHASE_READY:
			sound = sound || within(0)
		case api.Program_PHASE_SERVING:
			sound = sound || p.Healthy
		case api.Program_PHASE_DRAINING:
			draining = draining || within(fleet.Millis(run.GetDrainMs()))
		}
		// A candidate may simply be bad. If the supervisor is at fault, the fallback that is started to check it fails too.
		if p.Fault != api.Program_FAULT_UNSPECIFIED && !p.Healthy && !p.Candidate {
			a.fault.Store(new(time.Now()))
		}
	}
	var settled *settlement
	if len(state.Programs) == 1 && state.Programs[0].Phase == api.Program_PHASE_SERVING && state.Programs[0].Healthy {
		settled = &settlement{state.Programs[0], time.Now()}
		if last := a.settled.Load(); last != nil && last.program.Id == settled.program.Id {
			settled.since = last.since
		}
	}
	a.settled.Store(settled)
	a.since = since
	a.draining.Store(draining)
	a.sound.Store(sound)
}

// inTrouble reports whether a folder's supervisor has said that nothing healthy serves or starts under it, or that a good one has just failed.
// It is false while a program drains, unless that is long overdue.
func inTrouble(dir string) bool {
	found, ok := answering.Load(filepath.Clean(dir))
	if !ok {
		return false
	}
	a := found.(*answers)
	fault := a.fault.Load()
	return (!a.sound.Load() || fault != nil && time.Since(*fault) < troubleLasts) && !a.draining.Load()
}
