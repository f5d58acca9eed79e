package state

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file decides which culprits are reverted, and follows the reverts that appear on the branch.
//
// The branch is the only record of whether a revert has been pushed. A builder looks for one there, and otherwise pushes
// its own on top of the very commit that it looked at. So a pending revert may be handed to any number of builders, by any
// number of leaders, and is still made once.

// witnessesToRevert is how many different hosts, or builders, must have proved a failure before its culprit is reverted.
const witnessesToRevert = 2

// Skipped reports whether a commit is left out of building, blaming and shipping. The commits on either side of it count as
// neighbours.
func Skipped(c *api.Commit) bool {
	return c.GetDropped() || c.GetIgnored() || c.GetRevertedWith() != ""
}

// decideReverts makes one decision about each culprit: to revert it, or not to and why.
func (s *State) decideReverts(svc *Service) {
	svc.RevertingSeq = 0
	if svc.Spec.Source.GetOnCulprit() != api.Source_ON_CULPRIT_REVERT {
		return
	}
	for _, c := range svc.Queue() {
		if c.Revert == nil && svc.needsRevert(c) {
			s.decideRevert(svc, c)
		}
		if svc.RevertingSeq == 0 && svc.RevertPending(c) {
			svc.RevertingSeq = c.Seq
		}
	}
}

func (s *State) decideRevert(svc *Service, c *api.Commit) {
	witnesses := slices.Compact(slices.Sorted(slices.Values(c.CulpritProvedBy)))
	c.Revert = &api.Revert{Decided: s.data.Now}
	if why := s.whyNotRevert(svc, c, witnesses); why != "" {
		s.refuseRevert(svc, c, why)
	} else {
		c.Revert.ProvedBy = witnesses
	}
}

// needsRevert reports whether a commit is a culprit whose fault is still on the branch, as far as anybody knows.
func (svc *Service) needsRevert(c *api.Commit) bool {
	if c.CulpritBecause == "" || c.Dropped || c.RevertedBy != "" || c.Seq <= svc.ShippedSeq {
		return false
	}
	for later := svc.neighbour(c, 1); later != nil; later = svc.neighbour(later, 1) {
		if svc.showsFix(later, c) {
			return false
		}
	}
	return true
}

// showsFix reports whether a later commit has passed the test that a culprit failed. If that test was a rollout, passing it
// means shipping, which takes the culprit off the queue too.
func (svc *Service) showsFix(later, culprit *api.Commit) bool {
	switch failure := svc.CanaryResults(culprit.Build).Failure(); {
	case later.Build == "":
		return false
	case failure != nil:
		return svc.CanaryResults(later.Build).PassedIn(ConfinedTo(failure))
	}
	return culprit.BuildFailure != ""
}

func (s *State) whyNotRevert(svc *Service, c *api.Commit, witnesses []string) string {
	limit := int(svc.Spec.Source.MaxRevertsPerHour)
	switch {
	case svc.neighbour(c, -1) == nil:
		return "no earlier commit is known to be sound"
	case svc.revertsCulprit(c):
		return "it reverts another culprit, which undoing it would bring back"
	case len(witnesses) < witnessesToRevert && c.BuildFailure != "":
		return "its build has failed on only one builder, and a revert needs two"
	case len(witnesses) < witnessesToRevert:
		return "a revert needs two hosts to prove that the build failed on them, and they have not"
	case s.recentReverts(svc) >= limit:
		return fmt.Sprintf("the limit of %d reverts an hour (source.max_reverts_per_hour) has been reached", limit)
	}
	return ""
}

func (svc *Service) revertsCulprit(c *api.Commit) bool {
	return slices.ContainsFunc(c.Reverts, func(id string) bool { return svc.CommitByID(id).GetRevert().GetCommit() == c.Id })
}

// recentReverts counts the reverts of the last hour that have been pushed, or may yet be.
func (s *State) recentReverts(svc *Service) (n int) {
	for _, c := range svc.Commits {
		r := c.Revert
		if len(r.GetProvedBy()) > 0 && s.now()-fleet.Millis(r.Decided.FleetMs) < time.Hour && (r.Commit != "" || svc.RevertWanted(c)) {
			n++
		}
	}
	return n
}

// RevertWanted reports whether a builder should push a revert of this commit, even if others have failed to.
func (svc *Service) RevertWanted(c *api.Commit) bool {
	return len(c.GetRevert().GetProvedBy()) > 0 && c.Revert.Commit == "" &&
		svc.Spec.Source.GetOnCulprit() == api.Source_ON_CULPRIT_REVERT && svc.needsRevert(c)
}

// RevertPending reports whether a revert of this commit is about to appear on the branch.
func (svc *Service) RevertPending(c *api.Commit) bool {
	return svc.RevertWanted(c) && c.Revert.Refusal == ""
}

// awaitsRevert reports whether a commit contains a culprit whose revert is pending.
func (svc *Service) awaitsRevert(c *api.Commit) bool {
	return svc.RevertingSeq != 0 && c.Seq >= svc.RevertingSeq
}

// Change returns a commit together with the one that the branch had before it, which is what undoing it goes back to. That
// is not always its first parent: after a careless `git pull` it is the second.
func (svc *Service) Change(c *api.Commit) *api.Change {
	before := svc.Commit(c.Seq - 1)
	for before.GetDropped() {
		before = svc.Commit(before.Seq - 1)
	}
	return &api.Change{Commit: c.Id, Before: before.GetId()}
}

// LeftOut returns the changes that a build of this commit must leave out, oldest first.
func (svc *Service) LeftOut(c *api.Commit) (changes []*api.Change) {
	for _, id := range c.Without {
		if reverted := svc.CommitByID(id); reverted != nil {
			changes = append(changes, svc.Change(reverted))
		}
	}
	return changes
}

// RevertedWith returns a culprit that has been reverted, and the commits that were reverted with it, oldest first.
func (svc *Service) RevertedWith(culprit string) (commits []*api.Commit) {
	for _, c := range svc.Commits {
		if c.RevertedWith == culprit {
			commits = append(commits, c)
		}
	}
	return commits
}

func (s *State) refuseRevert(svc *Service, c *api.Commit, why string) {
	c.Revert.Refusal = fleet.Clip(why, maxFailureBytes)
	svc.notifyOfRevert(c, "commit.revert_refused")
	s.record("train", "could not revert commit %s of %s: %s", fleet.Short(c.Id), svc.Name(), why)
}

func (svc *Service) notifyOfRevert(culprit *api.Commit, event string) {
	id := fmt.Sprintf("%s-%d-%s", fleet.Short(culprit.Id), culprit.Revert.Decided.GetFleetMs(), event)
	svc.announce(id, &api.Notice{Type: event, Commit: culprit.Id})
}

// finishRevert takes a builder's report. It comes after the builder has reported the commits on the branch, so a revert that
// was pushed is normally known already.
func (s *State) finishRevert(svc *Service, builder string, done *api.FinishRevertRequest) error {
	c := svc.CommitByID(done.Culprit)
	switch {
	case (done.Commit == "") == (done.Refusal == ""):
		return reject(Invalid, "give either the revert's commit or the refusal")
	case !svc.RevertWanted(c) || slices.Contains(c.Revert.RefusedOn, builder):
	case done.Commit != "":
		c.Revert.Commit, c.Revert.Refusal = fleet.Line(done.Commit, maxSubjectBytes), ""
	default:
		c.Revert.RefusedOn = append(c.Revert.RefusedOn, builder)
		if c.Revert.Refusal == "" {
			s.refuseRevert(svc, c, builder+" could not push the revert: "+done.Refusal)
		}
	}
	return nil
}

// noteReverts marks the commits that a new commit says it reverts. If Fleetwave has decided to revert one of them, the
// commit counts as that revert whoever made it, so a person who is quicker is not followed by a second one.
func (s *State) noteReverts(svc *Service, revert *api.Commit) {
	var reverted []*api.Commit
	for _, id := range revert.Reverts {
		if c := svc.CommitByID(id); c != nil && c != revert && !c.Dropped && c.RevertedBy == "" {
			c.RevertedBy = revert.Id
			reverted = append(reverted, c)
		}
	}
	slices.SortFunc(reverted, func(a, b *api.Commit) int { return cmp.Compare(a.Seq, b.Seq) })
	i := slices.IndexFunc(reverted, func(c *api.Commit) bool { return c.Revert != nil })
	if i < 0 {
		return
	}
	culprit := reverted[i]
	culprit.Revert.Commit, culprit.Revert.Refusal = revert.Id, ""
	for _, c := range reverted[i:] {
		c.RevertedWith = culprit.Id
	}
	svc.notifyOfRevert(culprit, "commit.reverted")
	s.record("train", "commit %s of %s reverts the culprit %s and %d commits that conflict with it",
		fleet.Short(revert.Id), svc.Name(), fleet.Short(culprit.Id), len(reverted[i+1:]))
}

// forgetDroppedReverts follows a force push that has removed a revert. The culprit is not reverted a second time: somebody
// has chosen to bring it back.
func (svc *Service) forgetDroppedReverts() {
	for _, c := range svc.Commits {
		if c.RevertedBy != "" && svc.CommitByID(c.RevertedBy).GetDropped() {
			c.RevertedBy, c.RevertedWith = "", ""
		}
	}
}

// leaveOutReverted sends the waiting commits between a culprit and its revert back to the builders, to be built without it.
// They have failed or will fail because of the culprit, which would hide any fault of their own.
func (svc *Service) leaveOutReverted() {
	var open []*api.Commit // reverted commits whose revert comes later
	for _, c := range svc.Queue() {
		open = slices.DeleteFunc(open, func(reverted *api.Commit) bool { return reverted.RevertedBy == c.Id })
		if c.RevertedWith != "" && !c.Dropped {
			open = append(open, c)
		}
		var without []string
		for _, reverted := range open {
			without = append(without, reverted.Id)
		}
		if Skipped(c) || slices.Equal(c.Without, without) {
			continue
		}
		c.Without = without
		if c.CulpritBecause == "" {
			svc.startAfresh(c)
			c.FirstValidAttempt = c.Rebuilds + 1
		}
	}
	if !svc.Stageable(svc.Commit(svc.Next.GetSeq())) {
		svc.Next = nil
	}
}

// onlyForTrial reports whether a build was made without a reverted commit, and no commit on the branch has the same bytes.
func (svc *Service) onlyForTrial(build string) bool {
	made := func(without bool) bool {
		return slices.ContainsFunc(svc.Commits, func(c *api.Commit) bool { return c.Build == build && (len(c.Without) > 0) == without })
	}
	return made(true) && !made(false)
}
