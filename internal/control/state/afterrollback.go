package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A rollback takes with it what later services have built on it. It is committed at once, and leaves each of those a due rollback,
// which is a command of its own because that service's permits must run out first. The earlier service's hosts meanwhile wait their
// turn, so the chain goes back from its end.
//
// A later service's build is not at fault. So it is not barred, the service is not frozen, and it ships again once the commits are back.

// withdrawnSince returns the commits that a service no longer has, if it has gone back from a release.
func (svc *Service) withdrawnSince(wasLive *api.Release) []*api.Commit {
	if live := liveRelease(svc); live != nil && live.Sequence < wasLive.GetSequence() {
		return svc.lostBetween(svc.lastFromBranch(wasLive), svc.lastFromBranch(live))
	}
	return nil
}

// lastFromBranch returns a good release or, if that was shipped by hand, the one whose commits it is taken to have. That may be nil.
func (svc *Service) lastFromBranch(r *api.Release) *api.Release {
	for r != nil && r.Commit == "" && svc.ContentsOf(r).tip == nil {
		previous := svc.Rollout(r.Rollout).GetPrevious()
		if previous.GetSequence() >= r.Sequence {
			return nil
		}
		r = previous
	}
	return r
}

func (svc *Service) lostBetween(from, to *api.Release) []*api.Commit {
	before, after := svc.ContentsOf(from), svc.ContentsOf(to)
	return slices.DeleteFunc(slices.Clone(svc.Commits), func(c *api.Commit) bool { return c.Ignored || !before.Has(c) || after.Has(c) })
}

// checkNotBehindLater refuses to ship an older commit from under the later services, which only a rollback takes along.
func (s *State) checkNotBehindLater(svc *Service, release *api.Release) error {
	if len(svc.Followers) == 0 || release.Commit == "" {
		return nil
	}
	position := svc.CommitByID(release.Commit).GetSeq()
	for _, c := range svc.lostBetween(svc.lastFromBranch(liveRelease(svc)), release) {
		for _, later := range s.LaterThan(svc) {
			has := func(r *api.Release) bool { return later.ContentsOf(r).Has(later.CommitByID(c.Id)) }
			if c.Seq > position && (has(later.Stable()) || has(later.Running().GetRelease())) {
				return reject(Conflict, "that build lacks commit %s, which %s has, and that comes after %s: take both back with `fleetwave rollback %[3]s --to %s`",
					fleet.Short(c.Id), later.Name(), svc.Name(), fleet.Short(release.Commit))
			}
		}
	}
	return nil
}

// noteWithdrawn marks the commits that an earlier service has just rolled back, and reports whether the service knows any.
func (s *State) noteWithdrawn(svc, earlier *Service, cmd *api.Command, withdrawn []*api.Commit) (knowsAny bool) {
	for _, theirs := range withdrawn {
		if c := svc.CommitByID(theirs.Id); c != nil {
			c.Awaited, knowsAny = &api.Awaited{EarlierService: earlier.Name(), Commit: c.Id, Withdrawn: true}, true
		}
	}
	if !knowsAny {
		return false
	}
	svc.deriveObstacles()
	isAffected := func(r *api.Release) bool { return svc.withdrawnIn(r) != nil }
	if svc.DueRollback == nil && slices.ContainsFunc(svc.releasesInUse(), isAffected) {
		by := cmp.Or(cmd.By, byTrain)
		svc.DueRollback = &api.DueRollback{
			EarlierService: earlier.Name(), By: by, Decided: cmp.Or(cmd.Decided, s.data.Now),
			Reason: fmt.Sprintf("it comes after %s, which %s rolled back%s", earlier.Name(), by,
				fleet.Suffix(": ", fleet.Line(cmd.GetRollback().GetReason(), maxSubjectBytes))),
		}
	}
	return true
}

// releasesInUse returns every release that hosts run, are about to, or could go back to.
func (svc *Service) releasesInUse() []*api.Release {
	releases := slices.Concat(svc.keptReleases(), fleet.Releases(svc.Goal), []*api.Release{svc.Running().GetRelease()})
	for _, round := range svc.CanaryRounds {
		for _, side := range round.Sides {
			releases = append(releases, side.Release)
		}
	}
	return releases
}

// withdrawnIn returns a commit of a release that an earlier service has rolled back, or nil.
func (svc *Service) withdrawnIn(release *api.Release) *api.Awaited {
	for _, o := range svc.obstacles {
		if o.Awaited.Withdrawn && svc.ContentsOf(release).Has(o.Commit) {
			return o.Awaited
		}
	}
	return nil
}

// FollowsRollback reports whether an earlier service has rolled back commits that this one knows, and has yet to bring them back.
func (svc *Service) FollowsRollback() bool {
	return slices.ContainsFunc(svc.obstacles, func(o obstacle) bool { return o.Awaited.Withdrawn })
}

// LetsLaterGoFirst reports whether the service has been rolled back, and none of its hosts has had its turn yet, for the sake of later services.
func (svc *Service) LetsLaterGoFirst() bool {
	return len(svc.Followers) > 0 && TakingTurnsBack(svc.Turns) && svc.Turns.Admitted == nil
}

// letLinger has a group of canaries wait for the later services too. It takes no turn, and goes back with the first hosts that do.
func (svc *Service) letLinger(group *api.Assignment) {
	if svc.LetsLaterGoFirst() && group.Release != nil {
		group.Leaving, group.LeaveWithinMs = svc.Turns.Leaving, svc.Turns.EndsFleetMs-svc.Turns.BeganFleetMs
	}
}

// Stranded returns such a commit if the stable release has it and cannot go back. Otherwise it returns nil.
func (svc *Service) Stranded() *api.Awaited {
	if svc.DueRollback != nil || svc.RunsOnce() {
		return nil
	}
	return svc.withdrawnIn(svc.Stable())
}

// followRollback carries out a due rollback.
func (s *State) followRollback(svc *Service) error {
	due := svc.DueRollback
	if due == nil {
		return reject(Conflict, "%s has no rollback to follow", svc.Name())
	}
	svc.DueRollback, svc.Next = nil, nil
	for _, round := range slices.Clone(svc.CanaryRounds) {
		if slices.ContainsFunc(round.Sides, func(side *api.CanaryRound_Side) bool { return svc.withdrawnIn(side.Release) != nil }) {
			s.cancelRound(svc, round, due.Reason)
		}
	}
	builtOnIt := svc.builtOnWithdrawn()
	defer s.overridePinsBuiltOn(svc, builtOnIt, due.Reason) // It needs the stable release that is left.
	if r := svc.Running(); r != nil && builtOnIt(r.Release) {
		s.endRolledBack(svc, due.Decided, api.Cause_CAUSE_EARLIER_SERVICE, due.Reason)
		s.record(due.By, "ended rollout %s of %s: %s", r.Id, svc.Name(), due.Reason)
	}
	if !slices.ContainsFunc(svc.keptReleases(), builtOnIt) {
		return nil
	}

	staysUpTo, stable := s.findWaysBack(svc, builtOnIt), svc.Stable()
	goes := func(r *api.Release) bool { return r.Sequence > staysUpTo && builtOnIt(r) }
	if r := svc.Running(); r != nil && r.Previous != nil && goes(r.Previous) {
		s.endRolledBack(svc, due.Decided, api.Cause_CAUSE_OVERTAKEN, due.Reason)
	}
	svc.listAsWithdrawn(goes)
	s.removeFromStages(svc, goes, nil, due.Decided)
	s.markUndone(svc, withdrawal{decided: due.Decided, by: due.By, comment: due.Reason}, goes)
	if svc.Stable() != stable {
		s.record(due.By, "rolled %s back to build %s: %s", svc.Name(), fleet.Short(svc.Stable().Build), due.Reason)
	}
	if stranded := svc.Stranded(); stranded != nil {
		s.record(byTrain, "could not roll %s back, although %s: it has no release without that", svc.Name(), fleet.DescribeAwaited(stranded))
	}
	return nil
}

// builtOnWithdrawn returns the test for the releases that must go. One that was shipped by hand is taken to have what came before it.
func (svc *Service) builtOnWithdrawn() func(*api.Release) bool {
	var oldest *api.Release
	for _, r := range svc.keptReleases() {
		if svc.withdrawnIn(r) != nil {
			oldest = r
		}
	}
	return func(r *api.Release) bool {
		cameOnTop := r.Commit == "" && oldest != nil && r.Sequence > oldest.Sequence
		return cameOnTop || svc.withdrawnIn(r) != nil
	}
}

// findWaysBack gives an aged release to the stages that would be left with none. If there is none either, hosts do better to keep
// what they run than to run nothing, and it returns the sequence up to which releases must therefore stay.
func (s *State) findWaysBack(svc *Service, goes func(*api.Release) bool) (staysUpTo uint64) {
	var aged *api.Release
	for _, a := range svc.Aged {
		if !goes(a.Release) && s.checkWayBack(svc, a.Release, true) == nil {
			aged = a.Release
		}
	}
	stays := func(r *api.Release) bool { return r.Sequence <= staysUpTo || !goes(r) }
	for _, stage := range slices.Backward(svc.Stages) {
		switch {
		case len(stage.Good) == 0 || slices.ContainsFunc(stage.Good, stays):
		case aged == nil:
			staysUpTo = stage.Good[0].Sequence
		default:
			for _, each := range svc.Stages {
				each.Good = withRelease(each.Good, aged)
			}
		}
	}
	return staysUpTo
}

// listAsWithdrawn names in the goal the builds that are about to be no release's. Hosts may remember them as good, and start them when cut off.
func (svc *Service) listAsWithdrawn(goes func(*api.Release) bool) {
	kept := svc.keptReleases()
	for _, r := range slices.Backward(kept) {
		staysToo := func(other *api.Release) bool { return other.Build == r.Build && !goes(other) }
		if !slices.ContainsFunc(kept, staysToo) && !slices.Contains(svc.Withdrawn, r.Build) {
			svc.withdrawBlameless(r.Build)
		}
	}
}

func (svc *Service) withdrawBlameless(build string) {
	if !slices.Contains(svc.Withdrawn, build) {
		svc.Blameless = append(svc.stillBlameless(), build)
		svc.Withdrawn = newest(append(svc.Withdrawn, build), keptWithdrawals)
	}
}

// stillBlameless returns the withdrawn builds that a restore is not to bar.
func (svc *Service) stillBlameless() []string {
	return slices.DeleteFunc(slices.Clone(svc.Blameless), func(build string) bool { return !slices.Contains(svc.Withdrawn, build) })
}
