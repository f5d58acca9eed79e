package transfer

import (
	"runtime/metrics"

	"github.com/fleetwave/fleetwave/api"
)

// waitsFor takes one sample of what work on a build is waiting for. Sampling costs the path of a piece nothing. The caller holds mu.
func (n *Node) waitsFor(tracked *trackedBuild, heldBytes int64) api.Bottleneck {
	hasAllBytes := tracked != nil && heldBytes > 0 && heldBytes >= tracked.stage.GetSizeBytes()
	switch {
	case othersCompute(): // That includes decrypting a piece which has yet to be stored.
		return api.Bottleneck_BOTTLENECK_PROCESSOR
	case n.storing == 0 && !hasAllBytes:
		return api.Bottleneck_BOTTLENECK_LINK
	}
	return api.Bottleneck_BOTTLENECK_DISK
}

// othersCompute reports whether any goroutine but the caller has a processor or waits for one. One in a system call does neither.
func othersCompute() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() > 1
}
