package told

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// followBars bars the build of each rollout that a verdict or a rollback undoes, unless it stands in some other success.
func (m *Model) followBars(e event) {
	if request, ok := e.Request.(*api.LiftBarRequest); ok {
		delete(m.barred, request.Build)
	}
	for _, r := range e.undone {
		build, cause := r.Release.Build, r.Ending.Cause
		rejected := r.Withdrawal != nil || cause == api.Cause_CAUSE_VERDICT || cause == api.Cause_CAUSE_OPERATOR
		stands := slices.ContainsFunc(e.Rollouts, func(other *api.Rollout) bool { return fateOf(other) == standing && other.Release.Build == build })
		if rejected && !stands && build != r.Previous.GetBuild() {
			m.barred[build] = r.Id
		}
	}
}

// checkBuildsOfGoal requires that nothing leads to a barred build, and that going back moves no data.
func (m *Model) checkBuildsOfGoal(e event) {
	for _, r := range e.releases() {
		if rollout := m.barred[r.Build]; rollout != "" {
			m.violate("barred-build-returns", "the goal has build %s, which was rejected with rollout %s", short(r.Build), rollout)
		}
	}
	for _, r := range e.Service.GetEarlierReleases() {
		if rollout := m.barred[r.Build]; rollout != "" {
			m.violate("barred-build-offered", "`history` offers build %s, which was rejected with rollout %s", short(r.Build), rollout)
		}
	}
	for i, stage := range e.Stages {
		if stage.Fallback != nil && placeOf(stage.Fallback) != placeOf(stage.Stable) {
			m.violate("fallback-moves", "stage %d runs with %+v, and its fallback with %+v", i, placeOf(stage.Stable), placeOf(stage.Fallback))
		}
		if before := m.stableBefore(i); len(e.undone) > 0 && before != nil && placeOf(before).data != placeOf(stage.Stable).data {
			m.violate("rollback-moves-data", "stage %d goes from the data %q back to %q", i, placeOf(before).data, placeOf(stage.Stable).data)
		}
	}
}

// A place is where a program finds its data and its clients.
type place struct{ data, user, listen string }

func placeOf(r *api.Release) place {
	return place{r.GetRun().GetData(), r.GetRun().GetUser(), r.GetRun().GetListen()}
}
