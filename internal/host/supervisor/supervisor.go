package supervisor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// protocolVersion rises when an agent must treat supervisors differently. Added fields do not need that.
	protocolVersion = 1
	maxMessageBytes = 16 << 20

	// maxPrograms bounds the programs of one service. Beyond it, the oldest that is draining loses its grace.
	maxPrograms = 16
)

// The files in a supervisor's folder.
const (
	socketName = "supervisor.sock"
	logName    = "program.log"
	// crashName receives the supervisor's own stderr, which stays empty unless it panics.
	crashName = "supervisor.log"
)

type supervisor struct {
	log        *logFile
	containers contain.Runtime
	now        func() time.Duration // the boot clock
	finished   context.Context
	finish     context.CancelFunc

	// mu guards what follows, and every program's status. Each client takes it to learn which program serves, and
	// nothing that can wait on a disk or a peer is done under it.
	mu       sync.Mutex
	agent    *session
	programs []*program
	serving  *program
	switched chan struct{} // closed and replaced at each switch
	fronts   map[string]*front
	leaving  bool
	// replacedBy is when a program that was stopped to make way should have a successor. It is zero once it has one.
	replacedBy time.Duration
}

func newSupervisor(dir string) *supervisor {
	k := &supervisor{log: openLog(dir), now: clock.Boot, switched: make(chan struct{}), fronts: map[string]*front{}}
	k.finished, k.finish = context.WithCancel(context.Background())
	return k
}

func (k *supervisor) obey(order *api.SupervisorOrder) {
	switch o := order.Order.(type) {
	case *api.SupervisorOrder_Start:
		k.start(o.Start)
	case *api.SupervisorOrder_Switch:
		if p := k.find(o.Switch.GetProgram()); p != nil {
			k.switchTo(p, time.Duration(o.Switch.GetByNs()))
		}
	case *api.SupervisorOrder_Stop:
		if p := k.find(o.Stop); p != nil && order.MakeWay != nil {
			k.makeWay(p, order.MakeWay)
		} else if p != nil {
			k.stop(p)
		}
	case *api.SupervisorOrder_Exit:
		k.shutDown()
	}
}

func (k *supervisor) start(order *api.StartProgram) {
	if k.find(order.GetProgram()) != nil {
		return
	}
	if len(k.programs) >= maxPrograms {
		if i := slices.IndexFunc(k.programs, (*program).draining); i >= 0 {
			k.programs[i].endGrace()
		}
	}
	p := newProgram(order, k.now())
	k.programs = append(k.programs, p)
	err := errors.New("was not started: the supervisor is shutting down")
	if !k.leaving {
		err = k.openFront(p)
	}
	if err != nil {
		k.blame(p, api.Program_FAULT_HOST, err.Error())
		p.status.Phase = api.Program_PHASE_ENDED
		return
	}
	go k.run(p)
}

// switchTo gives the program the traffic, if that can be done before the permit ends. This process may be frozen
// between reading the clock and acting on it, so it reads the clock again afterwards. No client can see the step in
// between, because each needs the lock.
func (k *supervisor) switchTo(p *program, permitEnds time.Duration) {
	if p.status.Phase != api.Program_PHASE_READY || !p.status.Healthy || k.now() >= permitEnds {
		return
	}
	old := k.serving
	k.serving = p
	now := k.now()
	if now >= permitEnds {
		k.serving = old
		return
	}

	p.status.Phase = api.Program_PHASE_SERVING
	p.healthySince = now
	k.replacedBy = 0
	if p.front != nil {
		p.front.become(p.run.GetFront())
	}
	close(k.switched)
	k.switched = make(chan struct{})
	if old != nil {
		k.stop(old)
	}
}

func (k *supervisor) stop(p *program) {
	switch p.status.Phase {
	case api.Program_PHASE_ENDED:
		k.forget(p)
	case api.Program_PHASE_DRAINING:
	default:
		k.withdraw(p, api.Program_PHASE_DRAINING)
		p.retire()
	}
}

// makeWay stops a program so that another can start, unless the other's permit has ended.
func (k *supervisor) makeWay(p *program, order *api.MakeWay) {
	if now := k.now(); now < time.Duration(order.ByNs) {
		k.replacedBy = now + fleet.Millis(order.HoldClientsMs)
		k.stop(p)
	}
}

// withdraw takes a program out of service. No new client is sent to it afterwards.
func (k *supervisor) withdraw(p *program, phase api.Program_Phase) {
	if k.serving == p {
		k.serving = nil
	}
	p.status.Phase, p.status.Healthy = phase, false
}

func (k *supervisor) forget(p *program) {
	k.programs = slices.DeleteFunc(k.programs, func(q *program) bool { return q == p })
	k.closeUnusedFronts()
	if k.leaving && len(k.programs) == 0 {
		k.finish()
	}
}

// blame records the first thing to go wrong with a program that is still wanted.
func (k *supervisor) blame(p *program, fault api.Program_Fault, why string) {
	if p.status.Fault == api.Program_FAULT_UNSPECIFIED && !p.draining() {
		p.status.Fault, p.status.Why, p.status.FaultNs = fault, why, int64(k.now())
	}
}

// shutDown drains every program, and then the supervisor exits.
func (k *supervisor) shutDown() {
	k.leaving = true
	for _, p := range slices.Clone(k.programs) {
		k.stop(p)
	}
	if len(k.programs) == 0 {
		k.finish()
	}
}

func (k *supervisor) find(id uint64) *program {
	for _, p := range k.programs {
		if p.status.Id == id {
			return p
		}
	}
	return nil
}

// update makes a change under the lock and tells the agent.
func (k *supervisor) update(change func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	change()
	k.announce()
}

func (k *supervisor) announce() {
	if k.agent != nil {
		wait.Nudge(k.agent.changed)
	}
}

func (k *supervisor) state() *api.SupervisorState {
	now := k.now()
	state := &api.SupervisorState{Version: protocolVersion, AtNs: int64(now)}
	for _, p := range k.programs {
		status := proto.CloneOf(p.status)
		if p == k.serving && status.Healthy && p.failures == 0 && !p.unwatched(now) {
			status.HealthySinceNs = int64(p.healthySince)
		}
		state.Programs = append(state.Programs, status)
	}
	return state
}

// note adds a line about the program to the service's log.
func (k *supervisor) note(p *program, format string, args ...any) {
	fmt.Fprintf(k.log, "%s fleetwave: build %s %s\n", clock.Wall().UTC().Format(time.RFC3339),
		fleet.Short(p.order.GetRelease().GetBuild()), fmt.Sprintf(format, args...))
}

// patience is context.WithTimeout for time in which this process was able to run. A host that wakes from a freeze, or
// is starved of CPU, would otherwise find every limit passed and blame the program. The limit is counted in slices, and
// a slice that ends very late is not counted, up to a bound.
func patience(parent context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	const slices, maxExcused, minLateness = 10, 100, 20 * time.Millisecond
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		slice := limit / slices
		for left, excused := slices, 0; left > 0; {
			began := clock.Boot()
			if !wait.Sleep(ctx, slice) {
				return
			}
			if late := clock.Boot() - began - slice; late > max(slice/2, minLateness) && excused < maxExcused {
				excused++
			} else {
				left--
			}
		}
		cancel(fmt.Errorf("no answer within %v", limit))
	}()
	return ctx, func() { cancel(nil) }
}
