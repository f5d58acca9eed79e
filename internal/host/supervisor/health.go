package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/health"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// A starting program is checked every firstPoll at first, and then less often: the pause is 2% of the time so far.
	firstPoll    = 4 * time.Millisecond
	pollFraction = 50
)

// awaitReady returns nil once the program may have the traffic.
func (s *supervisor) awaitReady(ctx context.Context, p *program) error {
	limit := fleet.Millis(p.order.GetStartTimeoutMs())
	ctx, cancel := withRunningTimeout(ctx, limit)
	defer cancel()
	interval := fleet.Millis(p.run.GetHealth().GetIntervalMs())

	switch {
	case p.inherits():
		if !p.notifier.AwaitReady(ctx, p.template.uid()) {
			return fmt.Errorf("did not say READY=1 within %v", limit)
		}
	case len(s.checksFor(p)) == 0:
		// The only sign of health is that the program keeps running, so it has to do that for a while.
		wait.Sleep(ctx, min(interval, limit/2))
	}

	why := errors.New("its check did not finish")
	for began := time.Now(); ctx.Err() == nil; {
		err := s.check(ctx, p)
		if errors.Is(err, errNotItsListener) && p.takenPort() != nil {
			return err
		}
		if ctx.Err() != nil {
			break
		}
		if err == nil {
			s.prepareSteering(p)
			s.update(func() { p.markReady(s.now()) })
			return nil
		}
		why = err
		wait.Sleep(ctx, min(max(time.Since(began)/pollFraction, firstPoll), interval))
	}
	return fmt.Errorf("was not ready within %v: %w", limit, why)
}

func (p *program) markReady(now time.Duration) {
	if p.draining() {
		return
	}
	p.passedAt = now
	p.status.Phase = api.Program_PHASE_READY
	p.status.Healthy = true
	p.status.ReadyNs = int64(now)
}

// monitor checks a ready program until the context ends.
func (s *supervisor) monitor(ctx context.Context, p *program) {
	for wait.Sleep(ctx, fleet.Millis(p.run.GetHealth().GetIntervalMs())) {
		err := p.explainWithLimits(s.check(ctx, p))
		s.mu.Lock()
		becameUnhealthy := ctx.Err() == nil && s.recordCheck(p, err)
		s.mu.Unlock()
		if becameUnhealthy {
			s.logf(p, "is unhealthy: %v", err)
		}
		if err == nil {
			s.prepareSteering(p)
		}
	}
}

// recordCheck counts the result of a check, and reports whether the program has become unhealthy.
func (s *supervisor) recordCheck(p *program, err error) (becameUnhealthy bool) {
	now := s.now()
	if err == nil {
		if !p.status.Healthy || p.checkIsStale(now) {
			p.healthySince, p.status.Healthy = now, true
			s.notifyAgent()
		}
		p.failures, p.passedAt = 0, now
		return false
	}
	p.failures++
	if !p.status.Healthy || p.failures < p.run.GetHealth().GetFailures() {
		return false
	}
	p.status.Healthy = false
	s.recordFault(p, api.Program_FAULT_UNHEALTHY, fmt.Sprintf("failed %d checks in a row: %v", p.failures, err))
	s.notifyAgent()
	return true
}

// checkIsStale reports whether the last passed check is so old that the host must have been frozen. The program is not
// at fault, but the time since then does not count as healthy.
func (p *program) checkIsStale(now time.Duration) bool {
	return now-p.passedAt > fleet.Millis(p.run.GetHealth().GetIntervalMs())+fleet.ReportLife
}

// checksFor returns the checks that the program's settings ask for. All must pass for it to be healthy.
func (s *supervisor) checksFor(p *program) (checks []health.Check) {
	settings := p.run.GetHealth()
	switch path := settings.GetHttpPath(); {
	case path != "" && p.inherits():
		checks = append(checks, s.whenAlone(p, health.HTTP(p.backend.Dial, p.backend.Address, path)))
	case path != "" && p.port != nil:
		checks = append(checks, health.HTTP(p.backend.Dial, p.backend.Address, path))
	case p.port != nil:
		checks = append(checks, health.TCP(p.backend.Dial))
	}
	checks = append(checks, p.namedPortChecks()...)
	if command := settings.GetCommand(); len(command) > 0 {
		checks = append(checks, func(ctx context.Context) error { return s.runHealthCommand(ctx, p, command) })
	}
	return checks
}

// check runs the program's checks once, within one timeout for them all.
func (s *supervisor) check(ctx context.Context, p *program) error {
	ctx, cancel := withRunningTimeout(ctx, fleet.Millis(p.run.GetHealth().GetTimeoutMs()))
	defer cancel()
	for _, check := range s.checksFor(p) {
		if err := check(ctx); errors.Is(err, errNotItsListener) {
			return err
		} else if err != nil {
			// An error can quote what the program answered.
			return cmp.Or(context.Cause(ctx), errors.New(p.template.secrets.Hide(err.Error())))
		}
	}
	return nil
}

// whenAlone skips a check while another program shares the socket. Either could answer then, and one program must not
// be blamed for the other's failure.
func (s *supervisor) whenAlone(p *program, check health.Check) health.Check {
	return func(ctx context.Context) error {
		if s.alone(p) {
			if err := check(ctx); s.alone(p) {
				s.noteChecked(p, err)
				return err
			}
		}
		return s.skipCheck(p)
	}
}

func (s *supervisor) noteChecked(p *program, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && p.status.Unchecked {
		p.status.Unchecked = false
		s.notifyAgent()
	}
}

// skipCheck stands in for a check that cannot be made. It passes, unless that would make an unhealthy program healthy again.
func (s *supervisor) skipCheck(p *program) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	unhealthy := func(q *program) bool {
		return q.front == p.front && q.status.Fault == api.Program_FAULT_UNHEALTHY && !q.status.Healthy && q.status.Phase != api.Program_PHASE_ENDED
	}
	if unhealthy(p) {
		return errors.New("it cannot be checked while another program shares its socket")
	}
	if p.status.Phase == api.Program_PHASE_STARTING {
		p.status.Unchecked = slices.ContainsFunc(s.programs, unhealthy)
	}
	return nil
}

// alone reports whether nothing but the program accepts from its socket.
func (s *supervisor) alone(p *program) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slices.ContainsFunc(s.programs, func(q *program) bool {
		return q != p && q.front == p.front && q.status.Phase != api.Program_PHASE_ENDED
	})
}

func (s *supervisor) runHealthCommand(ctx context.Context, p *program, args []string) error {
	command, err := s.startBeside(p, p.template.command(args))
	if err != nil {
		return fmt.Errorf("the health command %w", err)
	}
	defer command.killWithin(ctx)
	if !wait.For(ctx, command.exited.Done()) {
		return ctx.Err()
	}
	if command.err != nil {
		return fmt.Errorf("the health command %w", command.exitError())
	}
	return nil
}
