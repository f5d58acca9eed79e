package track

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// A host that can fetch nothing may come to hold only releases that are older than a stage's good ones. The host cannot know
// whether those have been withdrawn since. So each stage notes which of its successes still stand, and the goal names one of them when
// a host asks for it. From then on it is like any older good release: it needs a permit, and a command that takes it away waits for those.

const (
	// maxNamed limits the old releases that the goal names for one stage. Another takes the place of the one that was named first.
	maxNamed = 8
	// replaceNamedAfter leaves hosts the time to start a release before it is replaced. A program that serves needs no permit.
	replaceNamedAfter = 10 * time.Second
)

// rememberSuccess also stops naming the releases whose commits have been reverted, as recordSuccess does for the good ones.
func (tr *Track) rememberSuccess(r *api.Rollout) {
	stage := tr.Stages[r.StageIndex]
	stage.Standing = lists.Newest(append(stage.Standing, r.Release.Sequence), keptRollouts)
	reverted := tr.WithRevertedCommits(stage.Named)
	stage.Named = slices.DeleteFunc(stage.Named, func(named *api.Release) bool { return slices.Contains(reverted, named.Sequence) })
}

// dropOldReleases takes away every success of the releases that are dropped, and not only the one that is objected to.
func (tr *Track) dropOldReleases(stage *api.StageRecord, drop func(*api.Release) bool) {
	dropped, idOf := map[string]bool{}, map[uint64]string{}
	for _, r := range tr.Rollouts {
		dropped[r.Release.Id], idOf[r.Release.Sequence] = dropped[r.Release.Id] || drop(r.Release), r.Release.Id
	}
	stage.Standing = slices.DeleteFunc(stage.Standing, func(sequence uint64) bool { return idOf[sequence] == "" || dropped[idOf[sequence]] })
	stage.Named = slices.DeleteFunc(stage.Named, func(r *api.Release) bool { return dropped[r.Id] || drop(r) })
}

// NameableIn returns the newest of the wanted releases that a stage's goal may begin to name at a fleet time, or nil.
func (tr *Track) NameableIn(stage int, wanted map[string]bool, now time.Duration) *api.Release {
	record := lists.At(tr.Stages, stage)
	if record == nil || len(wanted) == 0 || len(record.Named) >= maxNamed && now < fleet.Millis(record.NamedMs)+replaceNamedAfter {
		return nil
	}
	for _, rollout := range slices.Backward(tr.Rollouts) {
		r := rollout.Release
		if !wanted[r.Id] || !slices.Contains(record.Standing, r.Sequence) || slices.ContainsFunc(record.Named, sameRelease(r)) {
			continue
		}
		// If its commit has been forgotten, so may a revert have been.
		if (r.Commit == "" || tr.CommitByID(r.Commit) != nil) && tr.WithRevertedCommits([]*api.Release{r}) == nil {
			return r
		}
	}
	return nil
}

func (tr *Track) nameOldRelease(name *api.NameOldRelease) error {
	r := tr.NameableIn(int(name.Stage), map[string]bool{name.Release: true}, tr.registry.FleetTime())
	if r == nil {
		return rejection.Conflictf("the goal of %s cannot name release %s now", tr.Name(), name.Release)
	}
	stage := tr.Stages[name.Stage]
	stage.Named, stage.NamedMs = lists.Newest(append(stage.Named, proto.CloneOf(r)), maxNamed), tr.registry.Now().FleetMs
	return nil
}
