package store

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// underWayDivisor makes a build count as under way once a tenth of it is here.
const underWayDivisor = 10

// FetchOrder returns each service's builds in the order in which to fetch them. That is the catalogue's order, except
// among the contenders: the builds newer than any that is ready, which the catalogue lists newest first. A contender
// that is under way is finished before a newer one is begun. Otherwise none would ever be finished while commits come
// faster than a build crosses the WAN, and no train would leave.
func FetchOrder(catalogue *api.Catalogue, flow func(build string) *api.Flow) map[string][]*api.Stage {
	order := map[string][]*api.Stage{}
	firstContender := map[string]int{}
	for _, entry := range catalogue.Builds {
		stages, stage := order[entry.Service], entry.GetStage()
		at := len(stages)
		if entry.Contender {
			if _, seen := firstContender[entry.Service]; !seen {
				firstContender[entry.Service] = at
			}
			if underWay(stage, flow(stage.GetBuild())) {
				at = firstContender[entry.Service]
			}
		}
		order[entry.Service] = slices.Insert(stages, at, stage)
	}
	return order
}

// underWay reports whether a build is worth finishing first. Chunks copied from an earlier build cost nothing, so they
// alone do not make it so.
func underWay(stage *api.Stage, f *api.Flow) bool {
	fetched := f.GetStoreBytes() + f.GetWanBytes() + f.GetRegionBytes()
	return fetched > 0 && f.GetDoneBytes() >= stage.GetSizeBytes()/underWayDivisor
}
