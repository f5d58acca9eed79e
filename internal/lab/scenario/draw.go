package scenario

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"
)

// Rand returns the scenario's random numbers for one purpose, such as ("fault", 2). Each purpose has a stream of its
// own, so a draw does not depend on the order in which things happen to fire.
func (s *Scenario) Rand(purpose ...any) *rand.Rand {
	h := fnv.New64a()
	fmt.Fprintln(h, purpose...)
	return rand.New(rand.NewPCG(s.Seed, h.Sum64()))
}

// MergeTimes returns when each commit of a step is merged, from the start of that step. Each gap comes before its
// commit. Steps count from 1.
func (s *Scenario) MergeTimes(step int) []time.Duration {
	c, rng := s.Steps[step-1].Commits, s.Rand("gaps", step)
	times := make([]time.Duration, c.Count)
	var at Seconds
	for i := range times {
		if c.Gaps != nil {
			at += c.Gaps[i]
		} else {
			at += c.MeanGap * Seconds(rng.ExpFloat64())
		}
		times[i] = at.Duration()
	}
	return times
}

// Confined returns the hosts that a behaviour's hosts_percent picks, or nil if it has none. The draw depends on the
// service alone, so the same behaviour gives the same build.
func (s *Scenario) Confined(service string, b Behaviour) []string {
	if b.HostsPercent == 0 {
		return nil
	}
	var names []string
	for _, h := range append(s.HostsOf(service), s.CanariesOf(service)...) {
		if b.Regions == nil || slices.Contains(b.Regions, h.Region) {
			names = append(names, h.Name)
		}
	}
	s.Rand("confined", service).Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = names[:Share(len(names), b.HostsPercent)]
	slices.Sort(names)
	return names
}
