package relay

import (
	"github.com/fleetwave/fleetwave/internal/support/metrics"
)

func (r *relay) measure(p *metrics.Scrape) {
	r.mu.Lock()
	defer r.mu.Unlock()
	hosts, leaders := r.driver.Connections()
	p.Gauge("relay_hosts", "Hosts that are connected to this relay.", float64(hosts))
	p.Counter("relay_permits_total", "Permits passed to hosts.", r.driver.Permits)
	if leaders == 0 {
		p.Unhealthy("connected to no leader")
	}
}
