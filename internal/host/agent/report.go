package agent

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

const (
	// While a build is arriving, a host reports this many times as often.
	progressReports = 2
	// maxFlows, for each service, is within what a relay accepts.
	maxFlows = 8
)

type reports struct {
	number uint64
	last   []*api.ServiceReport
	sentAt time.Duration // zero on a new connection
	// mayRepeat lets a host whose machines have not been stepped since its last report say only that.
	mayRepeat bool
}

// report tells the relay at once of anything that a decision may wait for, and otherwise keeps the last report fresh.
// It returns when the next is due.
func (c *control) report() time.Duration {
	if c.link.conn == nil {
		return never
	}
	var services []*api.ServiceReport
	gap, fetching := time.Duration(c.link.gap.Load()), false
	for _, s := range c.services {
		if fetching = fetching || s.fetching; s.report != nil {
			services = append(services, s.report)
		}
	}
	if fetching {
		gap /= progressReports
	}

	r, now := &c.reports, clock.Boot()
	switch {
	case r.sentAt != 0 && now < r.sentAt+gap && slices.EqualFunc(services, r.last, sameNews):
	case r.mayRepeat && r.sentAt != 0 && !fetching && slices.Equal(services, r.last):
		r.sentAt = now
		c.send(&api.HostToRelay{Repeat: true})
	default:
		for _, report := range services {
			report.Flows = c.flows(c.service(report.Service))
		}
		r.number, r.last, r.sentAt = r.number+1, services, now
		c.send(&api.HostToRelay{Report: &api.Report{Number: r.number, Services: services}})
	}
	return r.sentAt + gap
}

func (c *control) flows(s *service) (flows []*api.Flow) {
	for _, want := range s.wants[:min(len(s.wants), maxFlows)] {
		if flow := c.Payload.Flow(want.Build); flow != nil {
			flows = append(flows, flow)
		}
	}
	return flows
}

// sameNews leaves out the epoch. No decision waits for it, and every host would answer every goal at once.
func sameNews(a, b *api.ServiceReport) bool {
	return a == b || a.Service == b.Service && a.Trouble == b.Trouble &&
		slices.EqualFunc(a.Facts, b.Facts, func(a, b *api.Fact) bool { return a.Kind == b.Kind && a.Subject == b.Subject })
}
