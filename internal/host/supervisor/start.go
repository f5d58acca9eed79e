package supervisor

import (
	"context"
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// maxPermitWait bounds a starter's wait for a further permit, because the build was verified before that wait.
const maxPermitWait = fleet.ExtendedPermitLife

// awaitStart returns nil once the starter has become the program.
func (s *supervisor) awaitStart(ctx context.Context, p *program) error {
	// A short start_timeout is meant for the program, and not for a slow host's preparations.
	limit := max(fleet.Millis(p.order.GetStartTimeoutMs()), time.Minute)
	ctx, cancel := withRunningTimeout(ctx, limit)
	defer cancel()
	if wait.For(ctx, p.process.started.Done()); p.process.started.Err() == nil {
		return hostError{fmt.Errorf("was not started: its starter did not finish within %v", limit)}
	}
	s.logf(p, "started as process %d", p.process.pid)
	s.update(func() {
		p.status.Preparing = false
		if fleet.HasData(p.status) {
			s.save()
		}
	})
	return nil
}

// awaitNotice returns nil once a program says that it is ready. As under systemd, it can ask for more time than the limit, but never gets less.
func (p *program) awaitNotice(ctx context.Context, limit time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	notices, began := p.notifier.Notices(ctx, p.template.uid()), time.Now()
	for allowed := limit; ; {
		waiting, stop := withRunningTimeout(ctx, allowed-time.Since(began))
		notice, arrived := wait.Receive(waiting, notices)
		stop()
		switch {
		case !arrived && allowed > limit:
			return fmt.Errorf("did not say READY=1 within the %v that it had asked for", allowed.Round(time.Second))
		case !arrived:
			return fmt.Errorf("did not say READY=1 within %v", limit)
		case notice.Ready:
			return nil
		}
		allowed = max(allowed, time.Since(began)+notice.Extend)
	}
}

// awaitPermit asks the agent for a further permit, for a starter whose preparations have used up the last. Preparing again would take
// just as long. It returns the permit's end, or zero if none comes.
func (s *supervisor) awaitPermit(ctx context.Context, p *program) time.Duration {
	if !p.order.GetRenewable() {
		return 0
	}
	s.update(func() { p.status.AwaitsPermit = true })
	defer s.update(func() { p.status.AwaitsPermit = false })
	ctx, cancel := withRunningTimeout(ctx, maxPermitWait)
	defer cancel()
	ends, _ := wait.Receive(ctx, p.permits)
	return ends
}

// renewPermit passes a further permit to a starter that waits for one. The caller holds mu.
func (p *program) renewPermit(ends time.Duration) {
	if p.status.AwaitsPermit {
		p.status.AwaitsPermit = false
		wait.SendLatest(p.permits, ends)
	}
}
