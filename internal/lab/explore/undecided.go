package explore

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A sound build that is left to a person is not barred, but it stops the train just as well. So that takes two tries, and repeated accidents.

// outageOutlasted is how long the failures of a stage's first rollouts must go on, for the build to be left to a person.
const outageOutlasted = 5 * time.Minute

// checkUndecided looks at a rollout that has just failed.
func (c *checker) checkUndecided(r *api.Rollout) {
	if r.GetEnding().GetAwaitsPerson() && c.w.source.buildOf[r.Release.Build].sound() && !c.mayAwaitPerson(r) {
		c.w.violate("P10", "the sound build %s was left to a person: %s", fleet.Short(r.Release.Build), r.Ending.Reason)
	}
}

// mayAwaitPerson reports whether enough has happened to a sound build, in a rollout and in earlier tries, to make it look bad.
func (c *checker) mayAwaitPerson(r *api.Rollout) bool {
	seen, harmed, earlier := c.watching(r.Id), c.accidentsIn(r), c.earlierTries(r)
	cuts := func(host string) int {
		return len(slices.DeleteFunc(slices.Clone(c.cutAt[host]), func(at time.Duration) bool { return !seen.spans(at) }))
	}
	onTwoHosts := func(least int) bool {
		found := 0
		for host, of := range harmed {
			if len(of) >= least || cuts(host) >= 2 {
				found++
			}
		}
		return found >= min(2, int(r.HostCount))
	}
	switch {
	case len(earlier) == 0:
		return false
	case hasBadSettings(r.Release):
		return onTwoHosts(1)
	case r.Previous == nil:
		earlier = slices.DeleteFunc(earlier, func(o *api.Rollout) bool { return hasBadSettings(o.Release) })
		// A leader's clock may be fast.
		return len(earlier) > 0 && seen.acceptedAt-c.watching(earlier[0].Id).takenBackAt >= outageOutlasted*98/100 && onTwoHosts(1)
	}
	return onTwoHosts(2)
}

// earlierTries lists the stalled rollouts of r's stage that had r's build, or commits that r carries too. The oldest comes first.
func (c *checker) earlierTries(r *api.Rollout) []*api.Rollout {
	all := c.w.service().Rollouts
	return slices.DeleteFunc(slices.Clone(all[:slices.Index(all, r)]), func(o *api.Rollout) bool {
		same := o.Release.Build == r.Release.Build || max(o.FromSeq, r.FromSeq) < o.ToSeq && o.ToSeq <= r.ToSeq
		return !same || o.StageIndex != r.StageIndex || o.Ending.GetCause() != api.Cause_CAUSE_STALLED
	})
}
