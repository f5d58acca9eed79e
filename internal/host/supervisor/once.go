package supervisor

import (
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
)

// endSingleRun follows the exit with 0 of a command with run.once. It is done once the processes that it left have followed, within one
// drain and without a failure. Until then they may be doing its work, and get no signal.
func (s *supervisor) endSingleRun(p *program) {
	ctx, cancel := withRunningTimeout(p.wanted, p.drainLimit())
	defer cancel()
	gone := p.process.awaitGone(ctx)
	switch failure := contain.LateFailure(p.process.container); {
	case gone && failure != nil:
		s.fail(p, api.Program_FAULT_CRASHED, fmt.Errorf("exited with status 0, but left a process in the background that %w", failure))
	case gone:
		s.logf(p, "is done")
		s.update(func() { p.status.Done = true })
	case p.wanted.Err() != nil:
		s.drain(p)
	default:
		s.fail(p, api.Program_FAULT_CRASHED, errDaemon)
	}
}

// stopAtDeadline stops a single run when its time is up, even if the agent has gone or cannot reach the controllers. They count on that
// before they let another host run. The function that it returns calls it off.
func (s *supervisor) stopAtDeadline(p *program) (cancel func() bool) {
	at := time.Duration(p.order.GetStopAtNs())
	if at == 0 {
		return func() bool { return false }
	}
	return time.AfterFunc(at-s.now(), func() {
		s.logf(p, "is out of time")
		s.update(func() {
			if p.status.Phase != api.Program_PHASE_ENDED && !p.status.Done {
				s.stop(p)
			}
		})
	}).Stop
}
