package explore

import (
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func canaryRule(groupSize uint32) *api.Canaries {
	return &api.Canaries{Hosts: &api.Selector{Labels: map[string]*api.Values{"canary": {AnyOf: []string{"yes"}}}}, GroupSize: groupSize}
}

func (h *host) isCanary() bool { return h.Labels["canary"] == "yes" }

// checkRoundEnding looks at the runs whose endings have just been committed.
func (c *checker) checkRoundEnding(end *api.EndCanaryRound) {
	runs := c.w.service().CanaryRuns
	first := slices.IndexFunc(runs, func(run *api.CanaryRun) bool { return run.Id == end.Run })
	if slices.ContainsFunc(runs[first+1:], func(later *api.CanaryRun) bool { return later.Id == end.Run }) {
		c.w.violate("P1", "canary run %s has ended twice", end.Run)
	}
	if len(end.Sides) == 2 {
		c.w.counts[TrialRounds]++
	}
	for i, side := range end.Sides {
		c.checkCanaryEnding(runs[first+i], fleet.Hosts(side.HealthyHosts))
	}
}

// checkCanaryEnding holds a run's ending against what the hosts really did.
func (c *checker) checkCanaryEnding(run *api.CanaryRun, healthy *roaring.Bitmap) {
	w := c.w
	w.note("canary run %s of build %s from %q on %v, round %d: %v, %s", run.Id, fleet.Short(run.Build), run.Commit, run.Hosts, run.Round, run.Result, run.Reason)
	switch run.Result {
	case api.CanaryRun_RESULT_PASSED:
		w.counts[CanaryPasses]++
		c.checkCanariesBaked(run, healthy)
	case api.CanaryRun_RESULT_FAILED:
		w.counts[CanaryFailures]++
		if len(run.FailedOn) == 0 {
			w.violate("P11", "canary run %s failed on no host", run.Id)
		}
	}
	for _, name := range run.FailedOn {
		if b := w.source.buildOf[run.Build]; !b.failsEverywhere() && !b.hasFailedOn(name, run.Id) {
			w.violate("P11", "canary run %s says that build %s failed on %s, and it did not", run.Id, fleet.Short(run.Build), name)
		}
	}
}

// leastProbe is how long a probe of the stable release must last. It clears no commit, so it need not serve the whole bake.
const leastProbe = 5 * time.Second

func (c *checker) checkCanariesBaked(run *api.CanaryRun, hosts *roaring.Bitmap) {
	bake := fleet.Millis(c.w.spec.Policy.BakeMs)
	if run.Commit == "" {
		bake = min(bake, leastProbe)
		if !slices.ContainsFunc(c.successes, func(s success) bool { return s.build.id == run.Build }) {
			c.w.violate("P6", "canary run %s passed as a probe of the stable release, but its build has never succeeded", run.Id)
		}
	}
	for _, h := range c.w.hosts {
		baked := slices.ContainsFunc(c.periods[h], func(s period) bool {
			if s.to == 0 {
				s.to = c.w.now()
			}
			return s.build == run.Build && s.to-s.from >= bake*98/100
		})
		if hosts.Contains(h.Number) && !(baked && (h.isCanary() || c.borrowed[h.Number])) {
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

// noteBorrowing requires that a counted host stands in for canaries only during an incident.
func (c *checker) noteBorrowing(host uint32) {
	if host == 0 {
		return
	}
	c.borrowed[host] = true
	c.w.counts[HostsBorrowed]++
	if c.w.service().Incident(api.Incident_KIND_PROGRAMS) == nil {
		c.w.violate("P4", "host %d was made a canary, although there is no incident", host)
	}
}

// noteIncidents counts the incidents that Fleetwave declares, and adds them to the trace.
func (c *checker) noteIncidents() {
	for _, kind := range []api.Incident_Kind{api.Incident_KIND_PROGRAMS, api.Incident_KIND_BUILDS} {
		incident := c.w.service().Incident(kind)
		if incident != nil && !c.incidents[kind] {
			c.w.counts[IncidentsDeclared]++
			c.w.note("an incident of %v begins: %s", kind, incident.Reason)
		} else if incident == nil && c.incidents[kind] {
			c.w.note("the incident of %v ends", kind)
		}
		c.incidents[kind] = incident != nil
	}
}
