package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file derives which culprits are to be reverted, and follows the reverts that appear on the branch.
//
// The branch is the only record of whether a revert has been pushed. A builder looks for one there, and otherwise pushes
// its own on top of the very commit that it looked at. So a pending revert may be handed to any number of builders, by any
// number of leaders, and is still made once. A revert that is proposed goes to a branch of its own instead: see proposals.go.

// Skipped reports whether a commit is left out of building, blaming and shipping.
func Skipped(c *api.Commit) bool {
	return c.GetDropped() || c.GetIgnored() || c.GetRevertedWith() != ""
}

func (svc *Service) revertsCulprits() bool { return fleet.RevertsCulprits(svc.Spec.Source) }

// showReverts says of each culprit that it is to be reverted, or why it is not. Only a builder's refusal is remembered.
func (s *State) showReverts(svc *Service) {
	for _, e := range svc.line {
		switch {
		case e.CulpritBecause == "" || !svc.revertsCulprits() || e.Fixed && e.Revert.GetRefusal() == "":
			e.Revert = nil
		case len(e.Revert.GetRefusedOn()) == 0 && !e.Fixed:
			old := e.Revert
			e.Revert = &api.Revert{Decided: cmp.Or(old.GetDecided(), s.data.Now), ProvedBy: e.CulpritProvedBy, Refusal: old.GetRefusal()}
			if e.Revert.Refusal = s.whyNotRevert(svc, e); e.Revert.Refusal != "" && old.GetRefusal() == "" {
				s.announceRefusal(svc, e.Commit)
			}
		}
	}
}

func (s *State) whyNotRevert(svc *Service, e *Entry) string {
	limit, recent := int(svc.Spec.Source.MaxRevertsPerHour), 0
	overTheLimit := fmt.Sprintf("the limit of %d reverts an hour (source.max_reverts_per_hour) has been reached", limit)
	for _, c := range svc.Commits {
		pushed := c.Revert.GetCommit() != "" && s.now()-fleet.Millis(c.Revert.Decided.FleetMs) < time.Hour
		if pushed || c.Seq < e.Seq && svc.RevertPending(c) {
			recent++
		}
	}
	switch proposal := svc.Proposal(e.Commit); {
	case proposal.GetState() >= api.Proposal_STATE_DECLINED:
		return fmt.Sprintf("%s was closed without being merged. `fleetwave rebuild %s` proposes it again", proposal.Url, fleet.Short(e.Id))
	case len(e.Skips) > 0 && e.Status != BuildFailed:
		return "an earlier commit that has no build may be at fault instead: revert whichever is"
	case !e.Convicted:
		return "only a trial can convict a commit, and this one can have none: revert it yourself if it is at fault"
	case slices.ContainsFunc(e.Reverts, func(id string) bool { return svc.CommitByID(id).GetRevertedWith() != "" }):
		return "it reverts another culprit, which undoing it would bring back"
	case svc.mayBeTheFix(e.Commit):
		return "it may be the fix for a build that was rolled back, whose fault undoing it would bring back: merge a fix"
	case recent >= limit || e.Revert.Refusal == overTheLimit: // People have been told to deal with it, so time does not change this.
		return overTheLimit
	}
	return ""
}

// RevertWanted reports whether a builder should push a revert of this commit, even if others have failed to.
func (svc *Service) RevertWanted(c *api.Commit) bool {
	if r := c.GetRevert(); r == nil || c.RevertedBy != "" || r.Refusal != "" && len(r.RefusedOn) == 0 {
		return false
	}
	e := svc.line.Entry(c)
	return e != nil && e.Convicted && !e.Fixed
}

// RevertPending reports whether a revert of this commit is about to appear on the branch.
func (svc *Service) RevertPending(c *api.Commit) bool {
	return svc.RevertWanted(c) && c.Revert.Refusal == ""
}

// RevertDue returns the fleet time at which a fault should be reverted, if each round of its trial takes as long as its last
// failure did. It is zero if there is no telling.
func (svc *Service) RevertDue(fault *Entry) time.Duration {
	built, run, last := at(fault.attempts.failures, len(fault.attempts.failures)-1), fault.Canaries.Running, fault.Canaries.Last
	switch {
	case svc.RevertPending(fault.Commit) && fault.Revert.Proposal == nil:
		return fleet.Millis(fault.Revert.Decided.FleetMs)
	case !fault.Suspect:
	case built != nil && built.Control == "":
		return fleet.Millis(built.Ended.FleetMs + failuresToConvict*built.TookMs)
	case built != nil && !built.ControlFailed:
		return fleet.Millis(built.Ended.FleetMs + built.TookMs)
	case run.GetRound() > 0 && last.GetResult() == api.CanaryRun_RESULT_FAILED:
		rounds := int64(failuresToConvict + 1 - run.Round)
		return fleet.Millis(cmp.Or(run.Opened, run.Started).FleetMs + rounds*(last.Ended.FleetMs-last.Opened.FleetMs))
	}
	return 0
}

// MayBeFixed reports whether a revert must wait for a later commit that could be the fix. That is so until the branch, as it was at the
// conviction, has failed as it is, and so have the few commits before that, its possible fixes, and those that conflict. Of the commits
// that have come since, it waits for one which is a possible fix, which the revert would take out too, or which is the only one that has yet to be
// tried. A busy branch always has several, and does not wait for those.
func (svc *Service) MayBeFixed(now time.Duration, culprit *api.Commit, conflicting []string) bool {
	var lastChance, untried, lastFailed, lastSkipped uint64
	var possibleFixes []uint64
	if e := svc.line.Entry(culprit); e != nil && svc.mayYetBeTried(e, now) {
		if lastChance, possibleFixes = e.lastChance, e.possibleFixes; svc.searchForHiddenFix(e) != searchIsOver {
			return true
		}
	}
	for _, e := range svc.line {
		// After a pass in one of the fault's regions no revert is wanted. After any other, the build is tried there too, if it has been kept.
		passedElsewhere := e.Status == Passed && svc.Build(e.Build) != nil
		switch {
		case e.Seq <= culprit.Seq:
		case e.skipped:
			lastSkipped = e.Seq
		case e.Ahead || e.Failing() || e.Status == Conflicting || e.Canaries.Cancelled > 0 && !e.mayBeTheFix || e.Canaries.Cancelled >= MaxCancelledRuns:
			lastFailed, untried = e.Seq, 0
		case e.Status == Unbuilt && svc.awaitsBuild(e, now) || e.Status == Untried || passedElsewhere && lastChance != 0:
			// CI may skip a commit that a later one has followed, and nothing below the floor is tried.
			awaited := e.mayBeTheFix && e.Seq <= lastChance || slices.Contains(possibleFixes, e.Seq)
			if awaited && e.Seq >= svc.Floor() && (e.Status != Unbuilt || !svc.BuildsElsewhere()) {
				return true
			}
			untried++
		}
	}
	return untried > 0 && lastFailed < lastChance && culprit.Seq < lastChance || untried == 1 && lastSkipped <= lastFailed ||
		slices.ContainsFunc(conflicting, func(id string) bool {
			c := svc.CommitByID(id)
			return c == nil || c.Seq > lastFailed && untried > 0
		})
}

// HoldsUpARevert reports whether an entry may be the fix for a culprit that is to be reverted, which therefore waits for its result.
// One that is built without later culprits does not count: it is likely to pass, and a pass outside the fault's regions would cost another run.
func (svc *Service) HoldsUpARevert(e *Entry) bool {
	for f := e.Fault; f != nil && e.mayBeTheFix && !e.probe; f = f.Fault {
		if svc.RevertPending(f.Commit) {
			return true
		}
	}
	return false
}

// mayYetBeTried reports whether a culprit's last chance can still be expected to get a result. It may never, as when the canaries have died.
// One group of canaries tries the chances in turn, so each has a bake.
func (svc *Service) mayYetBeTried(culprit *Entry, now time.Duration) bool {
	since := max(culprit.convictedAt(), svc.Commit(culprit.lastChance).GetSeen().GetFleetMs(), svc.Commit(culprit.lastChance).GetBuilt().GetFleetMs())
	return now < fleet.Millis(since+svc.Spec.Source.GetBuildTimeoutMs()+chances*svc.Spec.Policy.BakeMs)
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

// RevertedWith returns a culprit that has been reverted, and the commits that were reverted with it, oldest first.
func (svc *Service) RevertedWith(culprit string) (commits []*api.Commit) {
	for _, c := range svc.Commits {
		if c.RevertedWith == culprit {
			commits = append(commits, c)
		}
	}
	return commits
}

// RevertedInside takes what FindCommit has returned for a prefix. If that is a merge, and the commit that was meant has been reverted by
// itself, it returns a record of that commit, which is not part of the state. Otherwise it returns what it was given.
func (svc *Service) RevertedInside(found *api.Commit, prefix string) *api.Commit {
	i := slices.IndexFunc(found.Merged, func(id string) bool { return strings.HasPrefix(id, prefix) })
	if i < 0 || found.Dropped || found.RevertedBy != "" {
		return found
	}
	id := found.Merged[i]
	for _, later := range svc.Commits[found.Seq-svc.Commits[0].Seq:] {
		if !later.Dropped && slices.Contains(later.Reverts, id) {
			own := at(found.MergedCommits, slices.IndexFunc(found.MergedCommits, func(c *api.Commit) bool { return c.Id == id }))
			return &api.Commit{
				Id: id, Seq: found.Seq, Seen: found.Seen, Subject: own.GetSubject(), Author: own.GetAuthor(),
				ShippedIn: found.ShippedIn, Shipped: found.Shipped, RevertedBy: later.Id,
			}
		}
	}
	return found
}

func (s *State) announceRefusal(svc *Service, c *api.Commit) {
	svc.notifyOfRevert(c, "commit.revert_refused")
	s.record(byTrain, "could not revert commit %s of %s: %s", fleet.Short(c.Id), svc.Name(), c.Revert.Refusal)
}

func (svc *Service) notifyOfRevert(culprit *api.Commit, event string) {
	id := fmt.Sprintf("%s-%d-%s", fleet.Short(culprit.Id), culprit.Revert.Decided.GetFleetMs(), event)
	svc.announce(id, &api.Notice{Type: event, Commit: culprit.Id})
}

// finishRevert takes a builder's report. That comes after the builder has reported the commits on the branch, so only a refusal,
// a proposal or a possible fix is news.
func (s *State) finishRevert(svc *Service, builder string, done *api.FinishRevertRequest) error {
	c := svc.CommitByID(done.Culprit)
	if done.Proposal != nil {
		return svc.takeProposal(c, done.Proposal)
	} else if len(done.PossibleFixes)+len(done.LateFixes) > 0 {
		return svc.notePossibleFixes(c, done.PossibleFixes, done.LateFixes)
	} else if done.SearchOn {
		if svc.RevertWanted(c) {
			c.SearchOn = true
		}
		return nil
	}
	if (done.Commit == "") == (done.Refusal == "") {
		return reject(Invalid, "give either the revert's commit or the refusal")
	}
	if !svc.RevertWanted(c) || slices.Contains(c.Revert.RefusedOn, builder) {
		return nil
	}
	refusal := builder + " could not push the revert: " + done.Refusal
	if done.Commit != "" {
		refusal = fmt.Sprintf("commit %s says that it reverts it, but the fault is still there", fleet.Short(done.Commit))
		if svc.CommitByID(done.Commit) == nil {
			return nil // The builder's report of the branch was overtaken, and will be repeated.
		}
	}
	if c.Revert.RefusedOn = append(c.Revert.RefusedOn, builder); c.Revert.Refusal == "" {
		c.Revert.Refusal = fleet.Clip(refusal, maxFailureBytes)
		s.announceRefusal(svc, c)
	}
	return nil
}

// noteReverts marks the commits that a new commit says it reverts. If one of them is a culprit, the commit counts as its
// revert whoever made it, so a person who is quicker than Fleetwave is not followed by a second one.
func (s *State) noteReverts(svc *Service, revert *api.Commit) {
	var reverted []*api.Commit
	for _, id := range revert.Reverts {
		if c := svc.CommitByID(id); c != nil && c != revert && !c.Dropped && c.RevertedBy == "" {
			c.RevertedBy = revert.Id
			reverted = append(reverted, c)
		}
	}
	slices.SortFunc(reverted, func(a, b *api.Commit) int { return cmp.Compare(a.Seq, b.Seq) })
	i := slices.IndexFunc(reverted, func(c *api.Commit) bool { return c.CulpritBecause != "" && c.ShippedIn == "" })
	if i < 0 {
		return
	}
	culprit := reverted[i]
	for _, c := range reverted[i:] {
		c.RevertedWith = culprit.Id
	}
	if r := culprit.Revert; r != nil && (r.Refusal == "" || len(r.RefusedOn) > 0) { // Otherwise it was left to a person.
		culprit.Revert.Commit, culprit.Revert.Refusal = revert.Id, ""
		svc.notifyOfRevert(culprit, "commit.reverted")
		s.record(byTrain, "commit %s of %s reverts the culprit %s and %d commits that conflict with it",
			fleet.Short(revert.Id), svc.Name(), fleet.Short(culprit.Id), len(reverted[i+1:]))
	}
}

// forgetDroppedReverts follows a force push that has removed a revert. A culprit that it brings back waits in the queue again, and
// so does all that came after it.
func (svc *Service) forgetDroppedReverts() {
	for _, c := range svc.Commits {
		if c.RevertedBy != "" && svc.CommitByID(c.RevertedBy).GetDropped() {
			if c.ShippedIn == "" && !c.Dropped {
				svc.ShippedSeq = min(svc.ShippedSeq, c.Seq-1)
			}
			c.RevertedBy, c.RevertedWith, c.Revert = "", "", nil
		}
		if c.Seq > svc.ShippedSeq && !c.Dropped {
			c.ShippedIn, c.Shipped = "", nil
		}
	}
}
