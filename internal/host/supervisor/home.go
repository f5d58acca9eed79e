package supervisor

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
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

// A home is the one that Fleetwave has given a program. Its path is empty if there is none.
type home struct{ path string }

func (s spec) home(order *api.StartProgram) home {
	if order.GetUsersDir() == "" || !fleet.HasOwnHome(order.GetRelease().GetRun()) {
		return home{}
	}
	return home{homeOf(order, s.uid())}
}

// inUse reports whether a program may have something to save there. It is false if the context ends before the disk has answered.
func (h home) inUse(ctx context.Context, status *api.Program) bool {
	return h.path != "" && holdsInTime(ctx, func() bool {
		if fault := status.GetFault(); fault != api.Program_FAULT_UNHEALTHY && fault != api.Program_FAULT_NEVER_READY {
			return volume.ShowsAStore(h.path, time.Time{}, time.Time{})
		}
		return volume.ShowsAStore(h.path, volume.SetUpAt(h.path), time.Now().Add(time.Duration(status.FaultNs)-clock.Boot()))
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
	if h.path == "" || !holdsInTime(ctx, func() bool { return volume.IsOnlySetUp(h.path) }) {
		return func() {}
	}
	return func() { go volume.NoteSetUp(h.path, time.Now()) }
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
