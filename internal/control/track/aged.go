package track

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// A busy service goes through its good releases in minutes, and a fault can take a day to show. So a few older successes are kept
// too. Hosts never go to one of those by themselves, and nor does a rollback that does not name it.

// keptAges divides the fleet's time into periods of each of these lengths. The releases that were stable when the present period and the
// one before began are kept. So for each length there is one from between once and twice that long ago.
var keptAges = [...]time.Duration{15 * time.Minute, time.Hour, 6 * time.Hour, 24 * time.Hour}

// maxAged includes the stable release.
const maxAged = 2*len(keptAges) + 1

// keepAgedReleases notes the last stage's stable release, and forgets those that no age calls for. A service that is younger than an age
// keeps its first.
func (tr Editor) keepAgedReleases() {
	stable := tr.StableIn(tr.LastStage())
	if stable.GetSequence() <= lists.At(tr.Aged, len(tr.Aged)-1).GetRelease().GetSequence() {
		return
	}
	all := append(tr.Aged, &api.AgedRelease{Release: stable, SinceMs: tr.registry.Now().FleetMs})
	needed := map[int]bool{len(all) - 1: true}
	for _, age := range keptAges {
		for _, began := range []time.Duration{tr.registry.FleetTime().Truncate(age), tr.registry.FleetTime().Truncate(age) - age} {
			later := slices.IndexFunc(all, func(a *api.AgedRelease) bool { return a.SinceMs > began.Milliseconds() })
			needed[max(later-1, 0)] = needed[max(later-1, 0)] || later >= 0
		}
	}
	tr.Aged = nil
	for i, a := range all {
		if needed[i] {
			tr.Aged = append(tr.Aged, a)
		}
	}
}

// KeptReleases returns the good releases and the aged ones, newest first.
func (tr *Track) KeptReleases() []*api.Release {
	kept := slices.Clone(tr.Good())
	for _, a := range tr.Aged {
		kept = WithRelease(kept, a.Release)
	}
	return kept
}

// successes returns every release on record that has succeeded and has not been withdrawn: the kept ones and then the others, each newest first.
func (tr *Track) successes() []*api.Release {
	all, listed := tr.KeptReleases(), map[uint64]bool{}
	for _, r := range all {
		listed[r.Sequence] = true
	}
	for _, r := range slices.Backward(tr.Rollouts) {
		if r.Ending != nil && !isUndone(r) && !fleet.IsRestart(r) && !listed[r.Release.Sequence] {
			all, listed[r.Release.Sequence] = append(all, r.Release), true
		}
	}
	return all
}

// relistSuccesses puts back among the good releases those that retention has dropped since a build arrived, and returns a function that
// drops them again. Without them, a later change or a repeat would be taken for the build's arrival.
func (tr Editor) relistSuccesses(build string) (undo func()) {
	var before [][]*api.Release
	for i, stage := range tr.Stages {
		before, stage.Good = append(before, stage.Good), slices.Clone(stage.Good)
		newest := lists.At(before[i], slices.IndexFunc(before[i], func(r *api.Release) bool { return r.Build == build }))
		wanted := newest.GetRollout()
		for _, r := range slices.Backward(tr.Rollouts) {
			if r.Id != wanted || r.Release.Build != build {
				continue
			}
			if wanted = r.Previous.GetRollout(); !isUndone(r) {
				stage.Good = WithRelease(stage.Good, r.Release)
			}
		}
	}
	return func() {
		for i, good := range before {
			tr.Stages[i].Good = good
		}
	}
}

// EarlierReleases returns what a rollback can go to, newest first.
func (tr *Track) EarlierReleases() []*api.Release {
	kept := tr.KeptReleases()
	stable, code := tr.Stable(), CodeOf(tr.Stable())
	return slices.DeleteFunc(kept, func(r *api.Release) bool {
		return r.Build == stable.GetBuild() && CodeOf(r) == code || fleet.Moved(stable.GetRun(), r.Run) != "" || !branch.IsStored(tr.Build(r.Build)) ||
			tr.registry.CheckDataToReturnTo(tr.Name(), r.Run, stable.GetRun()) != nil
	})
}

// WithRelease adds a release to a list that has the newest first, unless that has its success already.
func WithRelease(list []*api.Release, r *api.Release) []*api.Release {
	place := slices.IndexFunc(list, func(other *api.Release) bool { return other.Sequence <= r.Sequence })
	switch {
	case place < 0:
		return append(list, r)
	case list[place].Sequence == r.Sequence:
		return list
	}
	return slices.Insert(list, place, r)
}
