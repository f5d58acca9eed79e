package supervisor

import (
	"cmp"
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

// maxHomeWait keeps a disk that hangs from holding up a stop.
const maxHomeWait = 2 * time.Second

// usesHome reports whether a program that was started with this spec has files in a home that Fleetwave gave it. One that has failed its
// checks may hang, and a tool's file must not keep it from being replaced. So only what it has written since it got ready counts then.
func (s spec) usesHome(order *api.StartProgram, status *api.Program) bool {
	if order.GetUsersDir() == "" || !fleet.HasOwnHome(order.GetRelease().GetRun()) {
		return false
	}
	var since time.Time
	if fault := status.GetFault(); fault == api.Program_FAULT_UNHEALTHY || fault == api.Program_FAULT_NEVER_READY {
		since = time.Now().Add(time.Duration(cmp.Or(status.ReadyNs, status.FaultNs)) - clock.Boot())
	}
	found := make(chan bool, 1)
	go func() { found <- volume.HasKeptFilesSince(homeOf(order, s.uid()), since) }()
	ctx, cancel := withRunningTimeout(context.Background(), maxHomeWait)
	defer cancel()
	inUse, _ := wait.Receive(ctx, found)
	return inUse
}

// lookIntoHome brings a program's status up to date with its home, and reports whether it has data.
func (s *supervisor) lookIntoHome(p *program) (hasData bool) {
	s.mu.Lock()
	status := proto.CloneOf(p.status)
	s.mu.Unlock()
	inUse := p.template.usesHome(p.order, status)
	s.mu.Lock()
	defer s.mu.Unlock()
	if inUse && !p.status.HomeInUse {
		p.status.HomeInUse = true
		s.save()
	}
	return fleet.HasData(p.status)
}

func (r *programRecord) hasData() bool {
	return fleet.KeepsData(r.run()) || r.Template.usesHome(r.order(), nil)
}
