package explore

import (
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// FirstCanarySeed is where, in each five hundred million seeds, those begin in which the service has canaries.
const FirstCanarySeed = 250_000_000

func hasCanaries(seed uint64) bool { return seed%(2*FirstCanarySeed) >= FirstCanarySeed }

// addCanaries gives the service one to three groups of canaries, and returns their hosts.
func (w *run) addCanaries(policy *api.Policy, newHost func() *api.Node) (hosts []*api.Node) {
	policy.Canary = &api.Canaries{
		Hosts:     &api.Selector{Labels: map[string]*api.Values{"canary": {AnyOf: []string{"yes"}}}},
		GroupSize: pick(w, []uint32{1, 2, 2, 3}),
	}
	for range int(policy.Canary.GroupSize) * (1 + w.Random.IntN(3)) {
		host := newHost()
		host.Labels = map[string]string{"canary": "yes"}
		hosts = append(hosts, host)
	}
	return hosts
}

func (h *host) isCanary() bool { return h.Labels["canary"] == "yes" }

// forgeCanaryReports is what a stolen relay says of the builds that the canaries are trying: that they all fail there, or
// that they are all healthy.
func (r *relay) forgeCanaryReports(everyone []byte) (facts []*api.FactSet) {
	svc := r.w.service()
	for _, g := range svc.CanaryGroups {
		if g.Run == nil {
			continue
		}
		lie := &api.Fact{Kind: api.Fact_KIND_FAILED, Subject: g.Run.Id}
		if r.w.people.behaviours[g.Run.Build] != healthy {
			lie = &api.Fact{Kind: api.Fact_KIND_HEALTHY, Subject: g.Release.Id}
		}
		facts = append(facts, &api.FactSet{Fact: lie, Hosts: everyone})
	}
	return facts
}

// A hostAndBuild is one build on one host.
type hostAndBuild struct{ host, build string }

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
		w.counts.CanaryPasses++
		c.checkCanariesBaked(run, state.Hosts(end.HealthyHosts))
	case api.CanaryRun_RESULT_FAILED:
		w.counts.CanaryFailures++
		if len(run.FailedOn) < 2 {
			w.violate("P11", "canary run %s failed on the word of %v alone", run.Id, run.FailedOn)
		}
	}
	for _, name := range run.FailedOn {
		if w.people.behaviours[run.Build] == healthy && !c.crashed[hostAndBuild{name, run.Build}] {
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
			return s.build == run.Build && s.to-s.from >= fleet.Millis(c.policy.BakeMs)*98/100
		})
		if hosts.Contains(h.Number) && !(baked && h.isCanary()) {
			c.w.violate("P6", "canary run %s counted %s, which is no canary or was not healthy through a bake", run.Id, h.Name)
		}
	}
}

// checkPassedCanaries requires that the train takes a bad build only if it says that no canary could try it.
func (c *checker) checkPassedCanaries(r *api.Rollout) {
	bad := c.w.people.behaviours[r.Release.Build] != healthy
	if c.policy.Canary != nil && bad && !strings.Contains(r.ChosenBecause, "no live canary") {
		c.w.violate("P6", "the train took the bad build %s, as if the canaries had passed it", fleet.Short(r.Release.Build))
	}
}

// checkCulprits requires that no commit which the canaries blame only inherited its fault.
func (c *checker) checkCulprits() {
	svc, behaviours := c.w.service(), c.w.people.behaviours
	for _, commit := range svc.CanaryWindow() {
		if commit.CulpritBecause == "" || !svc.Barred(commit.Build).GetByCanaries() || c.blamed[commit.Id] {
			continue
		}
		c.blamed[commit.Id] = true
		if parent := svc.Parent(commit); behaviours[parent.GetBuild()] == behaviours[commit.Build] && behaviours[commit.Build] != healthy {
			c.w.violate("P9", "%s is blamed for the fault that its parent %s has", commit.Id, parent.Id)
		}
	}
}
