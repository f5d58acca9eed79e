package store

import (
	"slices"

	"github.com/fleetwave/fleetwave/internal/support/metrics"
)

func (s *store) measure(p *metrics.Scrape) {
	if s.disk.Hangs() {
		p.Unhealthy("cannot keep builds: its disk does not answer")
		return // The other figures may wait for it.
	}
	whole, _ := s.report()
	lacking := 0
	s.mu.Lock()
	catalogued := s.wanted != nil
	for _, stages := range s.wanted {
		for _, stage := range stages {
			if !slices.Contains(whole.Builds, stage.Build) {
				lacking++
			}
		}
	}
	s.mu.Unlock()
	const builds = "Builds that are whole here, and those that it is fetching or repairing."
	p.Gauge("store_builds", builds, float64(len(whole.Builds)), "state", "whole")
	p.Gauge("store_builds", builds, float64(lacking), "state", "lacking")
	p.Counter("store_damaged_total", "Times that a stored build was found damaged.", s.damaged.Load())
	p.Counter("store_failures_total", "Attempts on the disk or the bucket that failed.", s.failures.Load())
	switch {
	case s.leaders.Load() == 0:
		p.Unhealthy("connected to no leader")
	case whole.Failing:
		p.Unhealthy("cannot keep builds: its disk or its bucket is full or failing")
	case !catalogued:
		p.Unhealthy("has yet to hear which builds to keep")
	case whole.Behind > 0:
		p.Unhealthy("has yet to fetch %d of the builds that other stores have", whole.Behind)
	}
}
