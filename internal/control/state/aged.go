package state

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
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
func (s *State) keepAgedReleases(svc *Service) {
	stable := svc.StableIn(svc.lastStage())
	if stable.GetSequence() <= at(svc.Aged, len(svc.Aged)-1).GetRelease().GetSequence() {
		return
	}
	all := append(svc.Aged, &api.AgedRelease{Release: stable, SinceMs: s.data.Now.FleetMs})
	needed := map[int]bool{len(all) - 1: true}
	for _, age := range keptAges {
		for _, began := range []time.Duration{s.now().Truncate(age), s.now().Truncate(age) - age} {
			later := slices.IndexFunc(all, func(a *api.AgedRelease) bool { return a.SinceMs > began.Milliseconds() })
			needed[max(later-1, 0)] = needed[max(later-1, 0)] || later >= 0
		}
	}
	svc.Aged = nil
	for i, a := range all {
		if needed[i] {
			svc.Aged = append(svc.Aged, a)
		}
	}
}

// keptReleases returns the good releases and the aged ones, newest first.
func (svc *Service) keptReleases() []*api.Release {
	kept := slices.Clone(svc.Good())
	for _, a := range svc.Aged {
		kept = withRelease(kept, a.Release)
	}
	return kept
}

// successes returns every release on record that has succeeded and has not been withdrawn: the kept ones and then the others, each newest first.
func (svc *Service) successes() []*api.Release {
	all, listed := svc.keptReleases(), map[uint64]bool{}
	for _, r := range all {
		listed[r.Sequence] = true
	}
	for _, r := range slices.Backward(svc.Rollouts) {
		if r.Ending != nil && !isUndone(r) && !listed[r.Release.Sequence] {
			all, listed[r.Release.Sequence] = append(all, r.Release), true
		}
	}
	return all
}

// relistSuccesses puts back among the good releases those that retention has dropped since a build arrived, and returns a function that
// drops them again. Without them, a later change or a repeat would be taken for the build's arrival.
func (svc *Service) relistSuccesses(build string) (undo func()) {
	var before [][]*api.Release
	for i, stage := range svc.Stages {
		before, stage.Good = append(before, stage.Good), slices.Clone(stage.Good)
		newest := at(before[i], slices.IndexFunc(before[i], func(r *api.Release) bool { return r.Build == build }))
		wanted := newest.GetRollout()
		for _, r := range slices.Backward(svc.Rollouts) {
			if r.Id != wanted || r.Release.Build != build {
				continue
			}
			if wanted = r.Previous.GetRollout(); !isUndone(r) {
				stage.Good = withRelease(stage.Good, r.Release)
			}
		}
	}
	return func() {
		for i, good := range before {
			svc.Stages[i].Good = good
		}
	}
}

// EarlierReleases returns what a rollback can go to, newest first.
func (svc *Service) EarlierReleases() []*api.Release {
	kept := svc.keptReleases()
	stable, code := svc.Stable(), codeOf(svc.Stable())
	return slices.DeleteFunc(kept, func(r *api.Release) bool {
		return r.Build == stable.GetBuild() && codeOf(r) == code || fleet.Moved(stable.GetRun(), r.Run) != "" || !held(svc.Build(r.Build))
	})
}

// withRelease adds a release to a list that has the newest first, unless that has its success already.
func withRelease(list []*api.Release, r *api.Release) []*api.Release {
	place := slices.IndexFunc(list, func(other *api.Release) bool { return other.Sequence <= r.Sequence })
	switch {
	case place < 0:
		return append(list, r)
	case list[place].Sequence == r.Sequence:
		return list
	}
	return slices.Insert(list, place, r)
}
