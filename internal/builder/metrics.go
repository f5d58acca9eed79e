package builder

import (
	"sync/atomic"

	"github.com/fleetwave/fleetwave/internal/support/metrics"
)

// counters are what a builder counts.
type counters struct {
	running                  atomic.Int64
	built, failed, abandoned atomic.Uint64
	hasLeader                atomic.Bool
}

func (f *counters) measure(p *metrics.Scrape) {
	p.Gauge("builder_running", "Builds that are running here.", float64(f.running.Load()))
	const builds = "Builds that worked, that failed because of the commit, and that failed because of this builder."
	p.Counter("builder_builds_total", builds, f.built.Load(), "result", "built")
	p.Counter("builder_builds_total", builds, f.failed.Load(), "result", "failed")
	p.Counter("builder_builds_total", builds, f.abandoned.Load(), "result", "abandoned")
	if !f.hasLeader.Load() {
		p.Unhealthy("connected to no leader")
	}
}

func (c *sharedCache) measure(p *metrics.Scrape) {
	const reads = "Reads of the cache that builders share."
	p.Counter("builder_cache_reads_total", reads, c.gateway.Hits.Load(), "result", "hit")
	p.Counter("builder_cache_reads_total", reads, c.gateway.Misses.Load(), "result", "miss")
	p.Counter("builder_cache_failures_total", "Reads and writes at which that cache's server failed.", c.gateway.Failures.Load())
}
