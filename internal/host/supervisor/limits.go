package supervisor

import (
	"fmt"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
)

func limitsOf(run *api.Run) contain.Limits {
	l := run.GetLimits()
	return contain.Limits{MemoryBytes: l.GetMemoryBytes(), CPUMillis: l.GetCpuMillis(), Processes: int64(l.GetProcesses())}
}

// explainWithLimits says so if a program that has failed had run into one of its limits. The failure is then the release's
// and not the host's, even if it hit the starter, so the result does not wrap it.
func (p *program) explainWithLimits(failure error) error {
	switch limits := p.run.GetLimits(); {
	case failure == nil:
		return nil
	case p.process.limiter.OutOfMemory():
		return fmt.Errorf("ran out of memory (run.limits.memory is %d MiB): %v", limits.GetMemoryBytes()>>20, failure)
	case p.process.limiter.OutOfProcesses():
		return fmt.Errorf("ran out of processes (run.limits.processes is %d): %v", limits.GetProcesses(), failure)
	}
	return failure
}
