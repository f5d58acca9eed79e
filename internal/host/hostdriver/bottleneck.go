package hostdriver

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// A host names its bottleneck once it has been fetching or verifying for this long, from the last maxSamples.
	nameBottleneckAfter = 8 * time.Second
	maxSamples          = 15
)

// A bottleneckMeter samples, at each report, what a service's most urgent unfinished build is waiting for.
type bottleneckMeter struct {
	since   time.Duration
	samples []api.Bottleneck
}

// add takes a sample, and returns the commonest if there are enough. An unspecified sample means that the host is idle.
func (m *bottleneckMeter) add(now time.Duration, sample api.Bottleneck) (commonest api.Bottleneck) {
	if sample == api.Bottleneck_BOTTLENECK_UNSPECIFIED {
		m.samples = nil
		return commonest
	}
	if m.samples == nil {
		m.since = now
	}
	m.samples = append(m.samples[max(0, len(m.samples)+1-maxSamples):], sample)
	if now < m.since+nameBottleneckAfter {
		return commonest
	}
	tally := map[api.Bottleneck]int{}
	for _, b := range m.samples {
		if tally[b]++; tally[b] >= tally[commonest] {
			commonest = b
		}
	}
	return commonest
}

// withBottleneck returns a report's facts, and the bottleneck if there is one. The flows are those of the service, most urgent first.
func (a *Agent) withBottleneck(s *service, facts []*api.Fact, flows []*api.Flow) []*api.Fact {
	var sample api.Bottleneck
	unfinished := func(f *api.Flow) bool {
		return slices.Contains(s.verifying, f.Build) || !a.Builds.Holding(f.Build).Whole
	}
	if i := slices.IndexFunc(flows, unfinished); s.saving {
		sample = api.Bottleneck_BOTTLENECK_DISK
	} else if i >= 0 {
		sample = flows[i].WaitsFor
	}
	b := s.bottleneck.add(a.Env.Now(), sample)
	if b == api.Bottleneck_BOTTLENECK_UNSPECIFIED || len(facts) >= fleet.MaxFactsPerService {
		return facts
	}
	return append(slices.Clip(facts), &api.Fact{Kind: api.Fact_KIND_HELD_UP_BY, Subject: b.String()})
}

// isSampled reports whether the service's next report may differ although its machine has no news.
func (s *service) isSampled() bool {
	return s.fetching || s.saving || len(s.verifying) > 0 || s.bottleneck.samples != nil
}
