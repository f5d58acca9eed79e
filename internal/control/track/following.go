package track

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A rollback takes with it what later services have built on it. It is committed at once, and leaves each of those a due rollback, which
// is a command of its own because that service's permits must run out first. Meanwhile the earlier service's hosts linger on what they
// run, so a chain goes back from its end.
//
// A later service's build is not at fault. So it is not barred, the service is not frozen, and it ships again once the commits are back.

func (tr *Track) isBuiltOnWithdrawn(r *api.Release) bool { return tr.WithdrawnIn(r) != nil }

// OweRollback follows an earlier service's rollback. It reports whether hosts run anything that must now go, or are about to.
func (tr Editor) OweRollback(due *api.DueRollback) bool {
	inUse := slices.Concat(fleet.Releases(tr.Goal), tr.releasesOfStages(), []*api.Release{tr.Running().GetRelease()})
	for _, round := range tr.CanaryRounds {
		for _, side := range round.Sides {
			inUse = append(inUse, side.Release)
		}
	}
	if tr.DueRollback != nil || !slices.ContainsFunc(inUse, tr.isBuiltOnWithdrawn) {
		return false
	}
	tr.DueRollback = due
	return true
}

// releasesOfStages returns what the stages run, and what waits at their gates.
func (tr *Track) releasesOfStages() []*api.Release {
	releases := tr.StableReleases()
	for _, stage := range tr.Stages {
		for _, w := range stage.Waiting {
			releases = append(releases, w.Release)
		}
	}
	return releases
}

// followRollback carries out a due rollback.
func (tr Editor) followRollback(cmd *api.Command) error {
	if tr.DueRollback == nil {
		return rejection.Conflictf("%s has no rollback to follow", tr.Name())
	}
	due := tr.DueRollback
	tr.DueRollback, tr.Next = nil, nil
	tr.editBranch().CancelWithdrawnRounds(due.Reason)
	f, stays := tr.faultBuiltOnWithdrawn()
	goesBack := f.before != nil
	defer tr.editBranch().KeepOpen(tr.HotfixesOnHosts(), due.Reason)
	if r := tr.Running(); r != nil && tr.PermittedRun() == nil && (goesBack || tr.isBuiltOnWithdrawn(r.Release) && r.Release.Build != r.Previous.GetBuild()) {
		tr.keepVersionsInFlight(cmd)
		tr.EndRolledBack(cmd.Decided, api.Cause_CAUSE_OVERTAKEN, due.Reason)
		tr.registry.Record(due.By, "ended rollout %s of %s: %s", r.Id, tr.Name(), due.Reason)
	}
	if stays != nil {
		tr.registry.Record(orders.ByTrain, "could not roll %s back, although %s: %v", tr.Name(), due.Reason, stays)
	}
	if !goesBack {
		if stays == nil {
			tr.recall(tr.overridePins(tr.isBuiltOnWithdrawn), cmd.Decided)
		}
		return nil
	}
	if tr.passedEveryStage(f.before) {
		for _, stage := range tr.Stages {
			stage.Good = WithRelease(stage.Good, f.before)
		}
	}
	tr.removeFromStages(f, cmd.Decided)
	tr.StopFirstThrough = 0
	tr.markSuccessesWithdrawn(withdrawal{decided: cmd.Decided, by: due.By, comment: due.Reason}, f.covers)
	tr.markWithdrawn(f.covers)
	tr.registry.Record(due.By, "rolled %s back to build %s: %s", tr.Name(), fleet.Short(tr.Stable().Build), due.Reason)
	return nil
}

// faultBuiltOnWithdrawn returns the fault of all that came after the newest release which lacks the withdrawn commits. It is the zero
// fault if no stage has any of those, or if there is no way back. The error then says why: hosts do better to keep what they run.
func (tr *Track) faultBuiltOnWithdrawn() (fault, error) {
	affected := slices.DeleteFunc(tr.releasesOfStages(), func(r *api.Release) bool { return !tr.isBuiltOnWithdrawn(r) })
	if len(affected) == 0 || tr.RunsOnce() { // What a run has done stays done.
		return fault{}, nil
	}
	oldest := slices.MinFunc(affected, func(a, b *api.Release) int { return cmp.Compare(a.Sequence, b.Sequence) })
	var first error
	for _, back := range tr.KeptReleases() {
		if back.Sequence >= oldest.Sequence || tr.isBuiltOnWithdrawn(back) {
			continue
		}
		f := fault{before: back, origin: oldest, allSince: true, newBuild: true}
		err := cmp.Or(tr.checkReturns(f), tr.checkWayBack(back, tr.passedEveryStage(back)))
		if err == nil {
			return f, nil
		}
		first = cmp.Or(first, err)
	}
	return fault{}, cmp.Or(first, fmt.Errorf("it keeps no release without commit %s", fleet.Short(tr.WithdrawnIn(oldest).Commit)))
}

// Stranded says why the stable release has a commit that an earlier service has rolled back, or is empty if it has none.
func (tr *Track) Stranded() string {
	awaited := tr.WithdrawnIn(tr.Stable())
	if awaited == nil || tr.DueRollback != nil || tr.RunsOnce() {
		return ""
	}
	text := fleet.DescribeAwaited(awaited) + ", and " + tr.Name() + " still has it"
	if _, why := tr.faultBuiltOnWithdrawn(); why != nil {
		text += ": " + why.Error()
	}
	return text
}

// IsFollowingRollback reports whether the service has yet to go back for an earlier one's sake, or its hosts may still be doing so.
func (tr *Track) IsFollowingRollback() bool {
	return tr.DueRollback != nil || slices.ContainsFunc(tr.Recalls, func(recall *api.Recall) bool {
		recent := !recall.Superseded && tr.registry.Now().GetFleetMs() < recall.DueFleetMs
		return recent && tr.isBuiltOnWithdrawn(tr.Rollout(recall.Rollout).GetRelease())
	})
}

// Linger follows a rollback of this service that later ones go back for. It lets hosts keep the releases that the former goal had, and
// reports whether there are any.
func (tr Editor) Linger(former *api.Goal) bool {
	if len(tr.Recalls) == 0 || tr.stopFirstThrough() > tr.Stable().GetSequence() {
		return false // They have been told to stop the program at once.
	}
	next := &api.Lingering{BeganFleetMs: tr.registry.Now().FleetMs, LastCallFleetMs: tr.Recalls[len(tr.Recalls)-1].LastCallFleetMs}
	if earlier := tr.Lingering; earlier != nil { // The deadline of the rollback before stands.
		next = &api.Lingering{Leaving: slices.Clone(earlier.Leaving), BeganFleetMs: earlier.BeganFleetMs, LastCallFleetMs: earlier.LastCallFleetMs}
	}
	for _, share := range fleet.Partition(former) {
		id := share.Release.GetId()
		stays := slices.ContainsFunc(fleet.Releases(tr.Goal), func(r *api.Release) bool { return r.Id == id })
		if id != "" && !stays && !slices.Contains(next.Leaving, id) {
			next.Leaving = append(next.Leaving, id)
		}
	}
	if len(next.Leaving) == 0 || next.LastCallFleetMs <= next.BeganFleetMs {
		return false
	}
	tr.Lingering = next
	return true
}

// withLingering lets every host leave a healthy program of such a release running. That release gets no permit any more.
func (tr *Track) withLingering(assignments []*api.Assignment) []*api.Assignment {
	l := tr.Lingering
	if l == nil {
		return assignments
	}
	assignments = append(assignments, tr.stageAssignment(tr.LastStage(), fleet.EncodeHosts(tr.Members())))
	for _, a := range assignments {
		if a.Release != nil {
			a.Leaving = slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Leaving, l.Leaving))))
			a.LeaveWithinMs = cmp.Or(a.LeaveWithinMs, l.LastCallFleetMs-l.BeganFleetMs)
		}
	}
	return assignments
}

// endLingering lets the hosts go back. If they take turns, the pace is set from now, or the wait would be made up for by all at once.
func (tr Editor) endLingering() {
	if t := tr.Turns; tr.Lingering != nil && TakingTurnsBack(t) {
		t.BeganFleetMs = min(tr.registry.Now().FleetMs, t.EndsFleetMs-1)
	}
	tr.Lingering = nil
}
