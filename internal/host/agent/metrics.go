package agent

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/hostdriver"
	"github.com/fleetwave/fleetwave/internal/support/metrics"
)

// measureTimeout is far longer than the control goroutine needs for any event.
const measureTimeout = 3 * time.Second

// measure gets the host's metrics from the control goroutine. If that is stuck, the host is reported as unhealthy.
func (l *loop) measure(p *metrics.Scrape) {
	answer, timeout := make(chan hostdriver.Health, 1), time.After(measureTimeout)
	var health hostdriver.Health
	for inbox, answered := l.inbox, false; !answered; {
		select {
		case inbox <- func() { answer <- l.driver.Health() }:
			inbox = nil
		case health = <-answer:
			answered = true
		case <-timeout:
			p.Unhealthy("its control loop has not turned for %v", measureTimeout)
			return
		}
	}
	if !health.Connected {
		p.Unhealthy("it reaches no relay")
	} else if !health.HasLeader {
		p.Unhealthy("its relay hears no leader")
	}
	for _, report := range health.Services {
		healthy := slices.ContainsFunc(report.Facts, func(f *api.Fact) bool { return f.Kind == api.Fact_KIND_HEALTHY })
		p.Gauge("agent_serving", "Whether a healthy program has the service's traffic.", metrics.Bool(healthy),
			"service", report.Service)
		p.Gauge("agent_troubled", "Whether something keeps this host from the service's goal.",
			metrics.Bool(report.Trouble != ""), "service", report.Service)
	}
}
