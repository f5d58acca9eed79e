package state

import (
	"cmp"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file keeps the order between services when an operator sends hosts elsewhere after a loss. The records may then lack commits
// that hosts run, until builders have reported those again.

// withCommitFrom returns a release or, if that has no commit, one of the same build from the last goal, which may be nil.
func withCommitFrom(last *api.Goal, release *api.Release) *api.Release {
	for _, r := range fleet.Releases(cmp.Or(last, &api.Goal{})) {
		if release.Commit == "" && r.Build == release.Build {
			return r
		}
	}
	return release
}

// checkRecordInOrder is checkKeptUnderLater for the release on record, unless hosts are known to have that.
func (s *State) checkRecordInOrder(svc *Service, cmd *api.Command) error {
	byLeader, live := cmd.By == "", liveRelease(svc)
	if byLeader || svc.RunsOnce() || live == nil || cmd.LastGoal.GetStable().GetId() == live.Id {
		return nil
	}
	return s.checkKeptUnderLater(svc, live, cmd.LastGoal)
}

// checkKeptUnderLater refuses a release that lacks a commit which the hosts of a later service have, or may have.
func (s *State) checkKeptUnderLater(svc *Service, release *api.Release, last *api.Goal) error {
	if release.Commit == "" {
		return nil
	}
	runs := cmp.Or(last.GetStable(), liveRelease(svc)).GetCommit()
	isNewer := svc.CommitByID(runs) == nil || svc.CommitByID(runs).Seq > svc.CommitByID(release.Commit).GetSeq()
	goesBack := runs != "" && runs != release.Commit && isNewer
	for _, later := range s.LaterThan(svc) {
		if later.Loss != nil && goesBack {
			return reject(Conflict, "that takes commits from %s, and %s comes after it: first run `fleetwave keep %[2]s`", svc.Name(), later.Name())
		}
		if commit := svc.lackedFor(later, release); later.Loss == nil && commit != "" {
			return reject(Conflict, "that build lacks commit %s, which %s has, and that comes after %s: keep a build that has it, and take both back with `fleetwave rollback %[3]s`",
				fleet.Short(commit), later.Name(), svc.Name())
		}
	}
	return nil
}

// lackedFor returns a commit of a later service's stable release that is newer than a release, and not known to be ignored here. It may be empty.
func (svc *Service) lackedFor(later *Service, release *api.Release) string {
	theirs, position := later.ContentsOf(later.Stable()), later.CommitByID(release.Commit)
	if commit := later.Stable().GetCommit(); theirs.tip == nil && commit != "" {
		own := svc.CommitByID(commit)
		cameAfterRecord := own == nil && later.Rollout(later.Stable().Rollout).GetToSeq() == 0
		if commit != release.Commit && (cameAfterRecord || own.GetSeq() > svc.CommitByID(release.Commit).GetSeq()) {
			return commit
		}
	}
	for _, c := range later.Commits {
		own := svc.CommitByID(c.Id)
		isNewer := own.GetSeq() > svc.CommitByID(release.Commit).GetSeq()
		if position != nil {
			isNewer = c.Seq > position.Seq
		}
		if staysThere := theirs.Has(c) && !c.Awaited.GetWithdrawn(); staysThere && isNewer && !own.GetIgnored() {
			return c.Id
		}
	}
	return ""
}
