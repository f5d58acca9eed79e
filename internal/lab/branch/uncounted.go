package branch

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// WithAllCounted times a step's commits as if each success had also waited for 99.5% of all hosts to serve its build or a later
// one, and then for a bake. It returns nil if the scenario takes no host out of the count.
func (b *Branch) WithAllCounted(step int, successes []Success, service *scenario.Service, record *result.Record) *result.Spread {
	excludes := slices.ContainsFunc(record.Begin.Scenario.Faults, func(f scenario.Fault) bool { return f.Do == scenario.Exclude })
	if service.IgnoreSilent == 0 && !excludes {
		return nil
	}
	var builds []string
	for _, s := range successes {
		builds = append(builds, s.Build)
	}
	var delayed []Success
	for i, served := range record.ServedByAll(service.Name, builds) {
		if s := successes[i]; served != result.Forever {
			s.At = max(s.At, served+service.Bake.Duration())
			delayed = append(delayed, s)
		}
	}
	return &b.Figures(step, delayed, func(string) *api.Commit { return nil }).MergeToHealthy
}
