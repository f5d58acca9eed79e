package supervisor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	passwdPath = "/etc/passwd"
	// remountEvery is how long a container may go on seeing a file that the host has replaced. A mount that has gone is noticed at once.
	remountEvery = time.Second
	// A view in which only a mount can go is looked at in that way for so many times after each change, and then every remountSeldom.
	looksAfterChange, remountSeldom = 5, time.Minute
	// minRemountGap bounds the work that a program can cause by changing its own mounts.
	minRemountGap = 10 * time.Millisecond
)

// keepFilesMounted makes a program's mounts of single files again whenever the host replaces those files, until the program has ended.
func (s *supervisor) keepFilesMounted(p *program) {
	if p.template.Passwd == "" && p.template.Container == nil {
		return
	}
	ctx := p.grace // It ends with the program.
	view := p.openView(ctx)
	if view == nil {
		return
	}
	defer view.Close()
	for logged, looks := "", 0; ; looks++ {
		err := p.remount(view)
		if err != nil && err.Error() != logged && p.process.exited.Err() == nil {
			logged = err.Error()
			s.logf(p, "may not see a file that the host has replaced: %v", err)
		}
		limit := remountEvery
		if err == nil && p.template.Container == nil && looks >= looksAfterChange {
			limit = remountSeldom
		}
		if view.AwaitChange(ctx, limit) {
			looks = 0
		}
		if !wait.Sleep(ctx, minRemountGap) {
			return
		}
	}
}

// openView returns nil if the program has no view of its own, or has exited.
func (p *program) openView(ctx context.Context) *contain.View {
	if !wait.For(ctx, p.process.started.Done()) {
		return nil
	}
	pid := p.process.pid
	if p.inContainer() {
		pid = contain.EldestChild(pid) // The container's init, which the program cannot move.
	}
	view, err := contain.OpenView(pid)
	if err != nil {
		return nil
	}
	if p.process.exited.Err() != nil || view.IsOwn() {
		view.Close()
		return nil
	}
	return view
}

func (p *program) remount(view *contain.View) (err error) {
	if p.template.Container == nil {
		return view.AppendAgain(passwdPath, p.template.Passwd)
	}
	for _, m := range p.template.Container.HostPaths() {
		if failure := view.MountAgain(m.Path, m.Writable); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", m.Path, failure))
		}
	}
	return err
}
