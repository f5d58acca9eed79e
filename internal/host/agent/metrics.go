package agent

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/metrics"
)

// measureTimeout is far longer than any turn of the control goroutine.
const measureTimeout = 3 * time.Second

// measure asks the control goroutine, so a host on which that is stuck says so.
func (c *control) measure(p *metrics.Scrape) {
	type reading struct {
		linked, led bool
		reports     []*api.ServiceReport
	}
	answer, timeout := make(chan reading, 1), time.After(measureTimeout)
	read := func() {
		r := reading{linked: c.link.conn != nil, led: c.link.moveAt == 0}
		for _, s := range c.services {
			if report := s.machine.Report(); report != nil {
				r.reports = append(r.reports, report)
			}
		}
		answer <- r
	}

	var r reading
	for inbox, answered := c.inbox, false; !answered; {
		select {
		case inbox <- read:
			inbox = nil
		case r = <-answer:
			answered = true
		case <-timeout:
			p.Unhealthy("its control loop has not turned for %v", measureTimeout)
			return
		}
	}
	if !r.linked {
		p.Unhealthy("it reaches no relay")
	} else if !r.led {
		p.Unhealthy("its relay hears no leader")
	}
	for _, report := range r.reports {
		healthy := slices.ContainsFunc(report.Facts, func(f *api.Fact) bool { return f.Kind == api.Fact_KIND_HEALTHY })
		p.Gauge("agent_serving", "Whether a healthy program has the service's traffic.", metrics.Bool(healthy),
			"service", report.Service)
		p.Gauge("agent_troubled", "Whether something keeps this host from the service's goal.",
			metrics.Bool(report.Trouble != ""), "service", report.Service)
	}
}
