package explore

import (
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func canaryRule(groupSize uint32) *api.Canaries {
	return &api.Canaries{Hosts: &api.Selector{Labels: map[string]*api.Values{"canary": {AnyOf: []string{"yes"}}}}, GroupSize: groupSize}
}

func (h *host) isCanary() bool { return h.Labels["canary"] == "yes" }

// checkCanaryEnding holds the ending that has just been committed against what the hosts really did.
func (c *checker) checkCanaryEnding(end *api.EndCanaryRun) {
	w, svc := c.w, c.w.service()
	i := slices.IndexFunc(svc.CanaryRuns, func(run *api.CanaryRun) bool { return run.Id == end.Run })
	run := svc.CanaryRuns[i]
	if slices.ContainsFunc(svc.CanaryRuns[i+1:], func(later *api.CanaryRun) bool { return later.Id == run.Id }) {
		w.violate("P1", "canary run %s has ended twice", run.Id)
	}
	switch run.Result {
	case api.CanaryRun_RESULT_PASSED:
		w.counts[CanaryPasses]++
		c.checkCanariesBaked(run, state.Hosts(end.HealthyHosts))
	case api.CanaryRun_RESULT_FAILED:
		w.counts[CanaryFailures]++
		if len(run.FailedOn) < 2 {
			w.violate("P11", "canary run %s failed on the word of %v alone", run.Id, run.FailedOn)
		}
	}
	for _, name := range run.FailedOn {
		if b := w.source.buildOf[run.Build]; !b.failsEverywhere() && !b.hasFailedOn(name) {
			w.violate("P11", "canary run %s says that build %s failed on %s, and it did not", run.Id, fleet.Short(run.Build), name)
		}
	}
}

func (c *checker) checkCanariesBaked(run *api.CanaryRun, hosts *roaring.Bitmap) {
	for _, h := range c.w.hosts {
		baked := slices.ContainsFunc(c.periods[h], func(s period) bool {
			if s.to == 0 {
				s.to = c.w.now()
			}
			return s.build == run.Build && s.to-s.from >= fleet.Millis(c.w.spec.Policy.BakeMs)*98/100
		})
		if hosts.Contains(h.Number) && !(baked && h.isCanary()) {
			c.w.violate("P6", "canary run %s counted %s, which is no canary or was not healthy through a bake", run.Id, h.Name)
		}
	}
}

// checkPassedCanaries requires that the train takes a bad build only if it says that no canary could try it.
func (c *checker) checkPassedCanaries(r *api.Rollout) {
	bad := c.w.source.buildOf[r.Release.Build].failsEverywhere()
	if c.w.spec.Policy.Canary != nil && bad && !strings.Contains(r.ChosenBecause, "no live canary") {
		c.w.violate("P6", "the train took the bad build %s, as if the canaries had passed it", fleet.Short(r.Release.Build))
	}
}
