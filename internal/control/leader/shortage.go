package leader

import (
	"cmp"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/capacity"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// measureEvery is how long shortages stand before they are worked out again. That takes a look at every service, since all share the builders.
const measureEvery = 30 * time.Second

// shortages has what each service has too few of. A value is replaced, and never changed.
type shortages struct {
	byService  map[string]*api.Shortage
	staleAfter time.Duration
}

// shortage returns what a service has too few of, or nil. The caller must not change it.
func (s statusReader) shortage(svc *state.Service) *api.Shortage {
	if svc.Spec.Source == nil || s.IsNew() { // A new leader has yet to hear from all the builders.
		return nil
	}
	if s.Now() >= s.shortages.staleAfter {
		s.shortages = shortages{s.findShortages(), s.Now() + measureEvery}
	}
	return s.shortages.byService[svc.Name()]
}

func (s statusReader) findShortages() map[string]*api.Shortage {
	var shared capacity.Supply
	shared.Builders, shared.Builds = s.Builds.Builders()
	demands := map[*state.Service]capacity.Demand{}
	for _, svc := range s.State.Services() {
		if svc.Spec.Source != nil && !svc.Deleted && !svc.BuildsElsewhere() {
			demands[svc] = capacity.Measure(s.Now(), svc.Commits, svc.UsualBuildTime(), svc.Spec.Policy)
			shared.BuildLoad += demands[svc].BuildLoad()
		}
	}
	found := map[string]*api.Shortage{}
	for svc, demand := range demands {
		supply := shared
		supply.Groups = int(s.service(svc.Name()).train.Canaries.Status(svc).GetGroups())
		supply.GroupSize = int(cmp.Or(svc.Spec.Policy.Canary.GetGroupSize(), fleet.DefaultCanaryGroupSize))
		found[svc.Name()] = demand.Shortage(supply)
	}
	return found
}
