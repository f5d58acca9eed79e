package supervisor

import (
	"context"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/volume"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A program that has files in its lasting home is stopped like one with run.data. Its first file may be the one that it is saving, so the
// home is looked into before the signal, and again before a kill.

// maxHomeWait keeps a disk that hangs from holding up a stop.
const maxHomeWait = 2 * time.Second

// usesHome reports whether a program that was started with this spec has files in a home that Fleetwave gave it.
func (s spec) usesHome(order *api.StartProgram) bool {
	if order.GetUsersDir() == "" || !fleet.HasOwnHome(order.GetRelease().GetRun()) {
		return false
	}
	found := make(chan bool, 1)
	go func() { found <- volume.HasKeptFiles(homeOf(order, s.uid())) }()
	ctx, cancel := withRunningTimeout(context.Background(), maxHomeWait)
	defer cancel()
	inUse, _ := wait.Receive(ctx, found)
	return inUse
}

// lookIntoHome brings a program's status up to date with its home, and reports whether it has data.
func (s *supervisor) lookIntoHome(p *program) (hasData bool) {
	inUse := p.template.usesHome(p.order)
	s.mu.Lock()
	defer s.mu.Unlock()
	if inUse && !p.status.HomeInUse {
		p.status.HomeInUse = true
		s.save()
	}
	return fleet.HasData(p.status)
}

func (r *programRecord) hasData() bool {
	return fleet.KeepsData(r.run()) || r.Template.usesHome(r.order())
}
