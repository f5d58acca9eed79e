package explore

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// This file has the only ways in which a verdict may end the rollout of a sound build. The promises allow one, which is bad settings. The
// others are the README's known issues, and each goes when its issue does.

// outageOutlasted is how long the failures of a stage's first rollouts must go on, to be held against the build.
const outageOutlasted = 5 * time.Minute

// accidents are one host's failures of a build, from outside causes, in the order of their starts.
type accidents []*attempt

// excuseVerdict says why a rollout may have failed through no fault of its build, or returns nil.
func (c *checker) excuseVerdict(r *api.Rollout) *excuse {
	seen, harmed := c.watching(r.Id), c.accidentsIn(r)
	cuts := func(host string) int {
		return len(slices.DeleteFunc(slices.Clone(c.cutAt[host]), func(at time.Duration) bool { return !seen.spans(at) }))
	}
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
	failed := func(_ string, of accidents) bool { return len(of) > 0 }
	// One host's two power cuts count beside another's crashes only after a third accident.
	twice := func(host string, of accidents) bool {
		return c.areSeparate(host, of) || cuts(host) >= 2 && cuts(host)+len(of) >= 3
	}
	cutTwice := func(host string, _ accidents) bool { return cuts(host) >= 2 }
	earlier := c.stallsByAccident(r)

	if hasBadSettings(r.Release) {
		return onTwoHosts(hadBadSettings, failed)
	}
	if r.Previous == nil {
		earlier = slices.DeleteFunc(earlier, func(o *api.Rollout) bool { return hasBadSettings(o.Release) })
		if len(earlier) == 0 || seen.acceptedAt-c.watching(earlier[0].Id).takenBackAt < outageOutlasted*98/100 { // A leader's clock may be fast.
			return nil
		}
		return onTwoHosts(hadNoControl, func(host string, of accidents) bool { return failed(host, of) || cutTwice(host, of) })
	}
	for _, holds := range []func(string, accidents) bool{twice, cutTwice} {
		if why := onTwoHosts(failedTwice, holds); why != nil {
			return why
		}
	}
	if before := c.rolloutsBefore(r); len(earlier) == 0 || earlier[len(earlier)-1] != before[len(before)-1] {
		return nil
	}
	return onTwoHosts(failedInTwoTries, func(host string, of accidents) bool { return len(of) >= 2 || twice(host, of) })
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

// rolloutsBefore lists the earlier rollouts of r's stage, oldest first.
func (c *checker) rolloutsBefore(r *api.Rollout) []*api.Rollout {
	all := c.w.service().Rollouts
	return slices.DeleteFunc(slices.Clone(all[:slices.Index(all, r)]), func(o *api.Rollout) bool { return o.StageIndex != r.StageIndex })
}

// stallsByAccident lists those that had r's build, or commits that r carries too, and stalled after accidents on two hosts or the only one.
func (c *checker) stallsByAccident(r *api.Rollout) []*api.Rollout {
	return slices.DeleteFunc(c.rolloutsBefore(r), func(o *api.Rollout) bool {
		same := o.Release.Build == r.Release.Build || max(o.FromSeq, r.FromSeq) < o.ToSeq && o.ToSeq <= r.ToSeq
		harmed := 0
		for _, of := range c.accidentsIn(o) {
			harmed += min(1, len(of))
		}
		return !same || o.Ending.GetCause() != api.Cause_CAUSE_STALLED || harmed < min(2, int(o.HostCount))
	})
}
