package told

import (
	"strings"

	"github.com/fleetwave/fleetwave/api"
)

// hotfixes is what the model knows of those. On an ordinary day none is merged.
type hotfixes struct {
	// ordered has the refs whose orders have been confirmed, and protected the builds that have gone out for them.
	ordered, protected map[string]bool
}

// shipsHotfix reports whether a rollout is that of a hotfix which has been ordered.
func (m *Model) shipsHotfix(r *api.Rollout) bool {
	rest, is := strings.CutPrefix(r.Reason, "hotfix ")
	ref, _, _ := strings.Cut(rest, " ")
	return is && m.hotfixes.ordered[ref]
}

// followHotfixes requires that nothing replaces a hotfix unasked, until an order ends one.
func (m *Model) followHotfixes(e event) {
	if request, ok := e.Request.(*api.HotfixRequest); ok && request.End {
		clear(m.hotfixes.protected)
	} else if ok {
		m.hotfixes.ordered[request.Ref] = true
	}
	for _, r := range e.accepted {
		if m.shipsHotfix(r) {
			m.hotfixes.protected[r.Release.Build] = true
		} else if ship, byHand := e.Request.(*api.StartRolloutRequest); byHand { // Even a former hotfix's build is then like any other.
			if before := r.Previous.GetBuild(); m.hotfixes.protected[before] && r.Release.Build != before && !ship.ReplaceHotfix {
				m.violate("hotfix-replaced", "rollout %s has set out to replace build %s, and its order did not say so", r.Id, short(before))
			}
			delete(m.hotfixes.protected, r.Release.Build)
		} else if r.StageIndex == 0 && r.ChosenBecause != "" && m.hotfixes.protected[r.Previous.GetBuild()] {
			m.violate("hotfix-replaced", "the train has set out in rollout %s to replace build %s", r.Id, short(r.Previous.Build))
		}
	}
}
