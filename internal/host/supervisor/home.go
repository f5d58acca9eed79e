package supervisor

import (
	"context"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/host/volume"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A program that has files in its lasting home is stopped like one with run.data. Its first file may be the one that it is saving, so the
// home is looked into before the signal, and again before a kill.
//
// One that has failed its checks may hang, and must be replaced if it stores nothing. So two kinds of file do not count for it: logs that
// it no longer writes to, and hidden files that have only ever changed while a program was starting, and so had no clients.

// maxHomeWait keeps a disk that hangs from holding up a start or a signal. A kill does wait for it.
const maxHomeWait = 2 * time.Second

// A home is the one that Fleetwave has given a program. It is the zero value if there is none.
type home struct{ volume.Home }

func (s spec) home(order *api.StartProgram) home {
	switch run := order.GetRelease().GetRun(); {
	case order.GetUsersDir() == "" || !fleet.HasHome(run):
		return home{}
	case fleet.HasOwnHome(run):
		return home{volume.OwnHome(homeOf(order, s.uid()))}
	default:
		return home{volume.UsersHome(order.UsersDir, run.User)}
	}
}

// inUse reports whether a program may have something to save there. It is false if the context ends before the disk has answered.
func (h home) inUse(ctx context.Context, status *api.Program) bool {
	return h != home{} && holdsInTime(ctx, func() bool {
		if fault := status.GetFault(); fault != api.Program_FAULT_UNHEALTHY && fault != api.Program_FAULT_NEVER_READY {
			return h.MayHaveKeptFiles()
		}
		return h.ShowsAStore(time.Now().Add(time.Duration(status.FaultNs) - clock.Boot()))
	})
}

func (h home) seemsInUse(status *api.Program) bool {
	ctx, cancel := withRunningTimeout(context.Background(), maxHomeWait)
	defer cancel()
	return h.inUse(ctx, status)
}

// watchSetUp is called before a start. The function that it returns is called when the program is ready, or has failed to get ready.
func (h home) watchSetUp(ctx context.Context) (ended func()) {
	ctx, cancel := withRunningTimeout(ctx, maxHomeWait)
	defer cancel()
	if h == (home{}) || !holdsInTime(ctx, h.IsOnlySetUp) {
		return func() {}
	}
	return func() { go h.NoteSetUp(time.Now()) }
}

// noteWholeRun is called when a program has been drained. Only one that has obeyed its signal has had the chance to save.
func (s *supervisor) noteWholeRun(p *program) {
	s.mu.Lock()
	status := proto.CloneOf(p.status)
	s.mu.Unlock()
	if !status.HomeInUse || status.ReadyNs == 0 || status.Fault != api.Program_FAULT_UNSPECIFIED || status.AdoptedNs != 0 {
		return
	}
	ctx, cancel := withRunningTimeout(p.grace, maxHomeWait)
	defer cancel()
	if !contain.IsEmpty(p.process.container) || !wait.For(ctx, p.process.exited.Done()) || p.process.err != nil && p.process.err != killedBy(p.stopSignal()) {
		return
	}
	boot := time.Now().Add(-clock.Boot())
	holdsInTime(ctx, func() bool {
		p.template.home(p.order).NoteWholeRun(boot.Add(time.Duration(status.StartedNs)), boot.Add(time.Duration(status.ReadyNs)))
		return true
	})
}

// keepHomesLinked is for programs whose home was moved out of the agent's data folder while they ran. They reach it by a link in there, and must
// be able to save after that folder has been emptied.
func (s *supervisor) keepHomesLinked() {
	s.mu.Lock()
	programs := slices.DeleteFunc(slices.Clone(s.programs), func(p *program) bool {
		return p.status.ReadyNs == 0 || p.order.GetUsersDir() == "" || !fleet.HasOwnHome(p.run)
	})
	s.mu.Unlock()
	for _, p := range programs {
		link := homeOf(p.order, p.template.uid())
		if target, err := os.Readlink(link); err == nil {
			p.movedHome = target
		} else if p.movedHome != "" {
			volume.RestoreHomeLink(link, p.movedHome)
		}
	}
}

func holdsInTime(ctx context.Context, condition func() bool) bool {
	answer := make(chan bool, 1)
	go func() { answer <- condition() }()
	holds, _ := wait.Receive(ctx, answer)
	return holds
}

// glanceIntoHome is lookIntoHome for a caller that kills nothing, or nothing that had begun to save.
func (s *supervisor) glanceIntoHome(p *program) (hasData bool) {
	ctx, cancel := withRunningTimeout(context.Background(), maxHomeWait)
	defer cancel()
	return s.lookIntoHome(ctx, p)
}

// lookIntoHomeBeforeKill waits for the disk for as long as the answer matters. A slow disk is just what makes a save take long.
func (s *supervisor) lookIntoHomeBeforeKill(ctx context.Context, p *program) (hasData bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		p.process.awaitGone(ctx)
		cancel()
	}()
	return s.lookIntoHome(ctx, p)
}

// lookIntoHome brings a program's status up to date with its home, and reports whether it has data.
func (s *supervisor) lookIntoHome(ctx context.Context, p *program) (hasData bool) {
	s.mu.Lock()
	status := proto.CloneOf(p.status)
	s.mu.Unlock()
	inUse := !fleet.HasData(status) && p.template.home(p.order).inUse(ctx, status)
	s.mu.Lock()
	defer s.mu.Unlock()
	if inUse {
		p.status.HomeInUse = true
		s.save()
	}
	return fleet.HasData(p.status)
}

func (r *programRecord) hasData() bool {
	return fleet.KeepsData(r.run()) || r.Template.home(r.order()).seemsInUse(nil)
}
