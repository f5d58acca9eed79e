package explore

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// This file has the only ways in which a verdict may end the rollout of a sound build. The promises allow one, which is bad settings. The
// other is a known issue, and goes when that does.

// accidents are one host's failures of a build, from outside causes, in the order of their starts.
type accidents []*attempt

// excuseVerdict says why a rollout may have failed through no fault of its build, or returns nil.
func (c *checker) excuseVerdict(r *api.Rollout) *excuse {
	harmed := c.accidentsIn(r)
	// onTwoHosts gives an excuse if something holds on two of the hosts that have started the build, or on the only one.
	onTwoHosts := func(name string, holds func(host string, of accidents) bool) *excuse {
		found := 0
		for _, h := range c.w.hosts {
			if of, started := harmed[h.Name]; started && holds(h.Name, of) {
				if found++; found >= min(2, int(r.HostCount)) {
					return &excuse{name, h.Name, c.w.now()}
				}
			}
		}
		return nil
	}
	switch {
	case hasBadSettings(r.Release):
		return onTwoHosts(hadBadSettings, func(_ string, of accidents) bool { return len(of) > 0 })
	case r.Previous == nil:
		return nil
	}
	return onTwoHosts(failedTwice, c.areSeparate)
}

// spans reports whether a moment lies between a rollout's acceptance and its rollback.
func (seen *watched) spans(at time.Duration) bool {
	return at >= seen.acceptedAt && (seen.takenBackAt == 0 || at <= seen.takenBackAt)
}

// accidentsIn has an entry for each host, canaries apart, that has had a program of a rollout's build during that rollout.
func (c *checker) accidentsIn(r *api.Rollout) map[string]accidents {
	seen, harmed := c.watching(r.Id), map[string]accidents{}
	for _, a := range c.w.source.buildOf[r.Release.Build].starts {
		switch {
		case c.w.hostNamed[a.where].isCanary():
		case a.cause != "" && seen.spans(a.failedAt):
			harmed[a.where] = append(harmed[a.where], a)
		case seen.spans(a.began) && harmed[a.where] == nil:
			harmed[a.where] = accidents{}
		}
	}
	return harmed
}

// areSeparate reports whether some program has got ready on a host between two accidents, so that one outage cannot have caused both.
func (c *checker) areSeparate(host string, all accidents) bool {
	return len(all) > 1 && slices.ContainsFunc(c.readyAt[host], func(at time.Duration) bool {
		return slices.ContainsFunc(all, func(a *attempt) bool { return a.failedAt <= at }) &&
			slices.ContainsFunc(all, func(a *attempt) bool { return at < a.failedAt })
	})
}
