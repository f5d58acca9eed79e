package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/health"
	"github.com/fleetwave/fleetwave/internal/host/proxy"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// A starting program is checked every firstPoll at first, and then less often: the pause is 2% of the time so far.
	firstPoll    = 4 * time.Millisecond
	pollFraction = 50

	awakeEvery = time.Second
)

// A notMade is the error of a check that could not be made, which is neither a pass nor a failure.
type notMade struct{ error }

func (n notMade) Unwrap() error { return n.error }

var errDiverted = notMade{proxy.ErrDiverted}

// A redirect proves neither health nor a fault. So it fails a candidate, which has to prove itself. A release that has succeeded goes on
// serving, or the service would have nothing to run, but it does not count as healthy.
var errOnlyRedirects = errors.New("its check proves nothing")

var errJustAdopted = errors.New("its supervisor has only just been replaced")

// hostLacks has the errors with which the supervisor is refused what it needs to make a check.
var hostLacks = []error{unix.EADDRNOTAVAIL, unix.EMFILE, unix.ENFILE, unix.ENOBUFS, unix.ENOMEM}

// awaitReady returns nil once the program may have the traffic.
func (s *supervisor) awaitReady(ctx context.Context, p *program) error {
	limit := fleet.Millis(p.order.GetStartTimeoutMs())
	left := limit
	if p.inherits() {
		began := time.Now()
		if err := p.awaitNotice(ctx, limit); err != nil {
			return err
		}
		left = max(limit-time.Since(began), fleet.Millis(p.run.GetHealth().GetTimeoutMs()))
	}
	ctx, cancel := withRunningTimeout(ctx, left)
	defer cancel()
	interval := fleet.Millis(p.run.GetHealth().GetIntervalMs())

	if len(s.checksFor(p)) == 0 {
		// The only sign of health is that the program keeps running, so it has to do that for a while.
		wait.Sleep(ctx, min(interval, limit/2))
	}

	why := errors.New("its check did not finish")
	for began := time.Now(); ctx.Err() == nil; {
		err := s.check(ctx, p)
		if errors.Is(err, errNotItsListener) && p.takenPort() != nil {
			return err
		}
		if err == nil {
			err = s.confirmFirstData(ctx, p)
		}
		if ctx.Err() != nil {
			break
		}
		// While another front takes the connections to its address, a program can be checked only after the switch. Its own word has to do.
		if err == nil || err == errDiverted || errors.Is(err, errOnlyRedirects) {
			s.prepareSteering(p)
			s.update(func() { p.markReady(s.now(), err) })
			return nil
		}
		why = err
		wait.Sleep(ctx, min(max(time.Since(began)/pollFraction, firstPoll), interval))
	}
	if errors.As(why, new(notMade)) {
		return hostError{fmt.Errorf("could not be checked within %v: %w", limit, why)}
	}
	return fmt.Errorf("was not ready within %v: %w", limit, why)
}

func (p *program) markReady(now time.Duration, skipped error) {
	if p.draining() {
		return
	}
	p.passedAt = now
	p.status.Phase = api.Program_PHASE_READY
	p.status.Healthy = true
	p.status.ReadyNs = int64(now)
	p.skipped = skipped != nil
	p.setUnchecked(skipped)
}

func (p *program) setUnchecked(why error) {
	p.status.Unchecked, p.status.WhyUnchecked = why != nil, ""
	if why != nil {
		p.status.WhyUnchecked = asText(why.Error())
	}
}

// monitor checks a ready program until the context ends.
func (s *supervisor) monitor(ctx context.Context, p *program) {
	for wait.Sleep(ctx, fleet.Millis(p.run.GetHealth().GetIntervalMs())) {
		err := s.check(ctx, p)
		if !errors.As(err, new(notMade)) {
			err = p.explainWithLimits(err)
		}
		s.mu.Lock()
		becameUnhealthy := ctx.Err() == nil && s.recordCheck(p, err)
		s.mu.Unlock()
		wait.Nudge(s.checked)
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
	s.noteAwake(now)
	if errors.As(err, new(notMade)) {
		// A program that has passed a check stays healthy while its successor has an overlapping address, though it proves nothing meanwhile.
		if err != errDiverted && (!p.status.Unchecked || p.status.WhyUnchecked == errJustAdopted.Error()) {
			p.setUnchecked(err)
			s.notifyAgent()
		}
		p.skipped = true
		return false
	}
	if err == nil {
		if !p.status.Healthy || s.hasLapsed(p) {
			p.healthySince, p.status.Healthy, p.skipped = now, true, false
			p.setUnchecked(nil)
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

// noteAwake finds out whether the host has been frozen, from the time since it was last called. The programs are not at fault for
// that, but their healthy time starts again. The caller holds mu.
func (s *supervisor) noteAwake(now time.Duration) {
	if now-s.awakeAt > fleet.ReportLife {
		s.thawedAt = now
	}
	s.awakeAt = now
}

// stayAwake calls noteAwake often enough that only a freeze makes a gap. To wake a process costs more than all this, so it is done beside
// the health checks if those come often enough.
func (s *supervisor) stayAwake() {
	beginIdle()
	footprint := footprint{at: s.now(), used: processorTime(), set: setFootprint}
	for wait.SleepUnless(s.finished, awakeEvery, s.checked) {
		footprint.review(s.now(), processorTime())
		s.mu.Lock()
		s.noteAwake(s.now())
		s.mu.Unlock()
	}
}

// hasLapsed reports whether, since the program last passed, a check could not be made or the host was frozen.
func (s *supervisor) hasLapsed(p *program) bool { return p.skipped || p.passedAt < s.thawedAt }

// isPassing reports whether the program has been passing its checks up to now. A check that takes far longer than the last may be failing.
func (s *supervisor) isPassing(p *program, now time.Duration) bool {
	overdue := now-p.passedAt > fleet.Millis(p.run.GetHealth().GetIntervalMs())+p.checkTook+fleet.ReportLife
	return p.status.Healthy && p.failures == 0 && !s.hasLapsed(p) && !overdue
}

// checksFor returns the checks that the program's settings ask for. All must pass for it to be healthy.
func (s *supervisor) checksFor(p *program) (checks []health.Check) {
	settings := p.run.GetHealth()
	switch path := settings.GetHttpPath(); {
	case path != "" && p.backend != nil:
		checks = append(checks, health.HTTP(p.backend.Dial, p.backend.Address, path, settings.GetHeaders()))
	case p.backend != nil:
		checks = append(checks, health.TCP(p.backend.Dial))
	}
	if p.member != nil {
		// Had its socket closed during the check, the kernel would have given the connection to another program.
		checks = append(checks, func(context.Context) error { return p.member.Listens() })
	}
	checks = append(checks, p.namedPortChecks()...)
	if command := settings.GetCommand(); len(command) > 0 {
		checks = append(checks, func(ctx context.Context) error { return s.runHealthCommand(ctx, p, command) })
	}
	return checks
}

// check runs the program's checks once, within one timeout for them all. If none fails and one cannot be made, the error is a notMade.
func (s *supervisor) check(ctx context.Context, p *program) (skipped error) {
	ctx, cancel := withRunningTimeout(ctx, fleet.Millis(p.run.GetHealth().GetTimeoutMs()))
	defer cancel()
	began, refusals := s.now(), contain.Refusals(p.process.container)
	for _, check := range s.checksFor(p) {
		err := check(ctx)
		switch {
		case err == nil:
			continue
		case errors.Is(err, errNotItsListener):
			return err
		case errors.Is(err, proxy.ErrDiverted):
			skipped = cmp.Or[error](skipped, errDiverted)
			continue
		}
		// An error can quote what the program answered.
		failure := cmp.Or(context.Cause(ctx), errors.New(p.template.secrets.Hide(err.Error())))
		if errors.As(err, new(hostError)) {
			if limit := s.usedUp(p); limit != "" {
				return fmt.Errorf("it has used up the host's threads (%s): %w", limit, failure)
			}
			skipped = notMade{failure}
		} else if errors.As(err, new(health.Redirected)) && !s.isCandidate(p) {
			skipped = notMade{fmt.Errorf("%w: %w", errOnlyRedirects, failure)}
		} else if slices.ContainsFunc(hostLacks, func(lack error) bool { return errors.Is(err, lack) }) {
			skipped = notMade{failure}
		} else if shortage := s.shortageSince(p, refusals); shortage != nil {
			skipped = notMade{fmt.Errorf("%w: %w", shortage, failure)}
		} else {
			return failure
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	p.checkTook = min(s.now()-began, fleet.Millis(p.run.GetHealth().GetTimeoutMs()))
	return skipped
}

func (s *supervisor) isCandidate(p *program) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return p.status.Candidate
}

func (s *supervisor) runHealthCommand(ctx context.Context, p *program, args []string) error {
	command, err := s.startBeside(p, p.template.command(args))
	if err != nil {
		return hostError{fmt.Errorf("the health command %w", err)}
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
