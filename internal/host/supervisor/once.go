package supervisor

import "github.com/fleetwave/fleetwave/api"

// endSingleRun follows the exit with 0 of a command with run.once. It is done once the processes that it left have followed, within one
// drain. Until then they may be doing its work, and get no signal.
func (s *supervisor) endSingleRun(p *program) {
	ctx, cancel := withRunningTimeout(p.wanted, p.drainLimit())
	defer cancel()
	switch {
	case p.process.awaitGone(ctx):
		s.logf(p, "is done")
		s.update(func() { p.status.Done = true })
	case p.wanted.Err() != nil:
		s.drain(p)
	default:
		s.fail(p, api.Program_FAULT_CRASHED, errDaemon)
	}
}
