package branch

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// WithAllCounted times a step's commits as if each success had also waited for 99.5% of all hosts to serve its build or a later
// one, and then for a bake. It is nil if no success left a host out of the count, other than a canary.
func (b *Branch) WithAllCounted(step int, successes []Success, service *scenario.Service, record *result.Record) *result.Spread {
	leavesOut := func(s Success) bool {
		e := s.Rollout.GetEnding()
		return len(e.GetIgnored())+len(e.GetSlow())+len(e.GetLeft())+len(e.GetExcluded()) > 0
	}
	if !slices.ContainsFunc(successes, leavesOut) {
		return nil
	}
	var builds []string
	for _, s := range successes {
		builds = append(builds, s.Rollout.GetRelease().GetBuild())
	}
	var delayed []Success
	for i, served := range record.ServedByAll(service.Name, builds) {
		switch s := successes[i]; {
		case !leavesOut(s):
			delayed = append(delayed, s)
		case served != result.Forever:
			s.At = max(s.At, served+service.Bake.Duration())
			delayed = append(delayed, s)
		}
	}
	slices.SortStableFunc(delayed, func(a, b Success) int { return int(a.At - b.At) })
	return &b.Figures(step, delayed, func(string) *api.Commit { return nil }).MergeToHealthy
}
