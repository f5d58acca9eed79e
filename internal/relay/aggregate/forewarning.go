package aggregate

import (
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A forewarning wakes no host, and so costs no message: it goes with the answer to each one's next report.
type forewarning struct {
	build   string
	hosts   *roaring.Bitmap
	opensAt time.Duration
}

func (r *Relay) takeForewarning(now time.Duration, m *api.Forewarning) error {
	hosts, err := fleet.DecodeHosts(m.Hosts)
	if err != nil {
		return fmt.Errorf("a forewarning: %w", err)
	}
	if s := r.serviceNamed[m.Service]; s != nil {
		s.forewarning = &forewarning{build: m.Build, hosts: hosts, opensAt: now + fleet.Millis(m.OpensInMs)}
	}
	return nil
}

func (h *Host) needsForewarning(now time.Duration, p *part) bool {
	f := p.service.forewarning
	return f != p.sentForewarning && now < f.opensAt && f.hosts.Contains(h.node.Number)
}

func (h *Host) nextForewarnings(now time.Duration) (due []*api.Forewarning) {
	for _, p := range h.parts {
		f := p.service.forewarning
		if h.needsForewarning(now, p) {
			due = append(due, &api.Forewarning{
				Service: p.service.goal.Service, Build: f.build, OpensInMs: (f.opensAt - now).Milliseconds(),
			})
		}
		p.sentForewarning = f
	}
	return due
}
