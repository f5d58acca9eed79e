package told

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// tryouts is what the model knows of those.
type tryouts struct {
	// ordered has the refs whose orders have been confirmed, and results the final state that each tryout has been shown in, by its id.
	ordered map[string]bool
	results map[string]api.Tryout_State
}

// followTryouts requires that only an order starts a tryout, that one ends by an order or a repeat, that its result stays, and that its
// build is given to no stage.
func (m *Model) followTryouts(e event) {
	if m.tryouts.ordered == nil {
		m.tryouts = tryouts{map[string]bool{}, map[string]api.Tryout_State{}}
	}
	request, isOrder := e.Request.(*api.TryRequest)
	if isOrder && !request.End {
		m.tryouts.ordered[request.Ref] = true
	}
	all := e.Service.GetTryouts()
	for i, t := range all {
		if !m.tryouts.ordered[t.Ref] {
			m.violate("tried-unasked", "%s is tried, and nobody has asked for that", t.Ref)
		}
		if t.Build != "" && slices.ContainsFunc(e.releases(), func(r *api.Release) bool { return r.Build == t.Build }) {
			m.violate("tryout-ships", "the build of tryout %s has gone to a stage", t.Id)
		}
		if result, known := m.tryouts.results[t.Id]; known && result != t.State && !m.restored {
			m.violate("tryout-result-changes", "tryout %s had ended as %v, and is now %v", t.Id, result, t.State)
		} else if t.State > api.Tryout_STATE_RUNNING {
			m.tryouts.results[t.Id] = t.State
		}
		// The state of one that was running changes only once its ending is final.
		ended := isOrder && (request.Ref == "" || request.Ref == t.Ref) && (request.End || i < len(all)-1 && t.Commit == "")
		if ended && t.State < api.Tryout_STATE_RUNNING {
			m.violate("tryout-goes-on", "tryout %s is %v, although an order has ended or replaced it", t.Id, t.State)
		}
	}
}
