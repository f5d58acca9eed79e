package relay

import (
	"github.com/fleetwave/fleetwave/internal/support/metrics"
)

func (r *relay) measure(p *metrics.Scrape) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p.Gauge("relay_hosts", "Hosts that are connected to this relay.", float64(len(r.hosts)))
	p.Counter("relay_permits_total", "Permits passed to hosts.", r.permits)
	if len(r.sessions) == 0 {
		p.Unhealthy("connected to no leader")
	}
}
