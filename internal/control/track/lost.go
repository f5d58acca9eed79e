package track

import (
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
)

// This file has what package restore may do to a track, and the marks that it leaves on the records that only a goal has shown.

// AppliedSinceLoss reports whether a service that waits after a loss has been given a file since. Its settings are then meant.
func (tr *Track) AppliedSinceLoss() bool {
	return tr.latestApplied().GetRevision() > tr.Loss.KnownRevision
}

// SucceedAsLost ends the running rollout as a success that only a goal has shown.
func (tr Editor) SucceedAsLost() {
	r := tr.Running()
	if tr.RunsOnce() {
		tr.noteDone(r.Release)
	}
	if tr.end(tr.lostSuccess()); r.Restart == "" {
		tr.recordSuccess(r)
		tr.markShipped(r)
	}
}

// AddLostSuccess puts a rollout on record that only a goal has shown to have succeeded.
func (tr Editor) AddLostSuccess(r *api.Rollout) {
	r.Ending = tr.lostSuccess()
	tr.Rollouts = append(tr.Rollouts, r)
	tr.markShipped(r)
}

// AddLostAbort is AddLostSuccess for a rollout that was aborted.
func (tr Editor) AddLostAbort(r *api.Rollout) {
	r.FromSeq, r.ToSeq, r.Ending = 0, 0, tr.lostSuccess()
	r.Ending.Outcome, r.Ending.Cause = api.Outcome_OUTCOME_ROLLED_BACK, api.Cause_CAUSE_ABORTED
	tr.Rollouts = append(tr.Rollouts, r)
}

// RecordLostWithdrawal marks the successes of some releases as withdrawn by nobody known, and puts their commits back in the queue.
func (tr Editor) RecordLostWithdrawal(undone func(*api.Release) bool) {
	tr.markSuccessesWithdrawn(withdrawal{by: orders.ByUnknown, comment: "the hosts' goal says so"}, undone)
	tr.editBranch().UnshipCommits(undone)
}

// AdoptAsShipped completes a release of a build with the newest settings, and counts those as shipped, although no rollout brings them.
func (tr Editor) AdoptAsShipped(release *api.Release) {
	changes := tr.comingChanges()
	tr.withSettings(release, changes).Rollout = tr.NewRolloutID(release.Build)
	tr.LastSequence = release.Sequence
	for _, change := range changes {
		change.State, change.Sequence = api.SettingsChange_STATE_SHIPPED, release.Sequence
	}
}

// AfterLostReleases is the reason of a lost rollout whose previous release may be another than its record says.
const AfterLostReleases = "some releases before it are lost"

// afterLostBuilds is what version 0.4.0 said of one whose previous release on record the goal did not name at all.
const afterLostBuilds = "the releases before it are not known"

// behindLostReleases reports whether a stage may have run unknown releases between a good one and the next. Its hosts may then have dropped that build.
// Only a keep of version 0.4.0 has left such a release on record.
func (tr *Track) behindLostReleases(stage int, r *api.Release) bool {
	var next *api.Release
	for _, good := range tr.GoodIn(stage) {
		if good.Sequence > r.Sequence {
			next = good
		}
	}
	return next.GetSequence() > r.Sequence+1 && next.Build != r.Build && tr.Rollout(next.Rollout).GetOrderedBy() == orders.ByUnknown &&
		strings.Contains(tr.Rollout(next.Rollout).Reason, afterLostBuilds)
}

// WhyInterrupted is the reason in the ending of a rollout that a keep has ended.
const WhyInterrupted = "a restore has interrupted it, which says nothing against its release"

func (tr *Track) lostSuccess() *api.Ending {
	return &api.Ending{
		Outcome: api.Outcome_OUTCOME_SUCCEEDED, Decided: tr.registry.Now(), Ended: tr.registry.Now(),
		Reason: "the hosts' goal says so, and the controllers have lost the rest of its record",
	}
}
