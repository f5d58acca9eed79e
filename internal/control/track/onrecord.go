package track

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// lingeringCanaryRuns is how many of the runs that have ended are looked at for a release that a canary has yet to leave.
const lingeringCanaryRuns = 32

// ReleasesOnRecord looks releases up by their ids, whether or not any host should still run them. It leaves out those that it cannot find.
func (tr *Track) ReleasesOnRecord(ids map[string]bool) map[string]*api.Release {
	found := map[string]*api.Release{}
	for id, release := range tr.recordedReleases {
		if release != nil && ids[id] && found[id] == nil {
			found[id] = release
		}
		if len(found) == len(ids) {
			break
		}
	}
	return found
}

// recordedReleases yields each id that hosts may have been given, likeliest first, with a release that has the same build and commits.
func (tr *Track) recordedReleases(yield func(string, *api.Release) bool) {
	current := slices.Concat(fleet.Releases(tr.Goal), tr.KeptReleases())
	for stage := range tr.Stages {
		current = append(current, tr.GoodIn(stage)...)
	}
	for _, r := range current {
		if !yield(r.Id, r) {
			return
		}
	}
	for _, r := range slices.Backward(slices.Concat(tr.TryoutRollouts(), tr.Rollouts)) {
		if !yield(r.Release.GetId(), r.Release) || !yield(r.Previous.GetId(), r.Previous) {
			return
		}
	}
	for _, recall := range tr.Recalls { // Its release may have been given other secrets since its rollout.
		if !yield(recall.Release, tr.Rollout(recall.Rollout).GetRelease()) {
			return
		}
	}
	for _, run := range tr.CanaryRuns[max(0, len(tr.CanaryRuns)-lingeringCanaryRuns):] {
		for _, settings := range []*api.Run{tr.Spec.Run, tr.Stable().GetRun()} {
			if !yield(fleet.ReleaseID(run.Build+run.Id, settings), &api.Release{Build: run.Build}) {
				return
			}
		}
	}
}
