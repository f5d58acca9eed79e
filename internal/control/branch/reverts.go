package branch

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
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

func (br *Branch) revertsCulprits() bool { return fleet.RevertsCulprits(br.Spec.Source) }

// showReverts says of each culprit that it is to be reverted, or why it never will be. Only a builder's refusal is remembered.
func (br Editor) showReverts() {
	for _, e := range br.line {
		if e.CulpritBecause == "" || !br.revertsCulprits() || e.Fixed && e.Revert.GetRefusal() == "" {
			e.Revert = nil
			continue
		}
		if len(e.Revert.GetRefusedOn()) > 0 || e.Fixed {
			continue
		}
		old, refusal := e.Revert, br.whyNotRevert(e)
		if e.Revert = nil; refusal == "" && !e.Convicted && !(old != nil && e.Named) {
			continue
		}
		e.Revert = &api.Revert{Decided: cmp.Or(old.GetDecided(), br.registry.Now()), ProvedBy: e.CulpritProvedBy, Refusal: refusal}
		if refusal != "" && old.GetRefusal() == "" {
			br.announceRefusal(e.Commit)
		}
	}
}

func (br *Branch) whyNotRevert(e *judge.Entry) string {
	limit, recent := int(br.Spec.Source.MaxRevertsPerHour), 0
	overTheLimit := fmt.Sprintf("the limit of %d reverts an hour (source.max_reverts_per_hour) has been reached", limit)
	for _, c := range br.Commits {
		pushed := c.Revert.GetCommit() != "" && br.registry.FleetTime()-fleet.Millis(c.Revert.Decided.FleetMs) < time.Hour
		if pushed || c.Seq < e.Seq && br.RevertPending(c) {
			recent++
		}
	}
	switch proposal := br.Proposal(e.Commit); {
	case br.BuildsElsewhere():
		return "only new builds of both sides can convict a commit, and your own CI makes the builds: revert it yourself if it is at fault"
	case len(e.CulpritProvedBy) == 0:
		return "only a trial can convict a commit, and this one can have none on two hosts: revert it yourself if it is at fault"
	case strings.HasPrefix(e.Trial.GetLastLost().GetSuspect().GetFailure(), fleet.CheckoutIncomplete):
		return "its submodules or its files in Git LFS were not fetched, which need not be its fault: mend what its build's log names"
	case e.InOrder:
		return "it is covered by source.in_order, and a canary may have acted on it: merge a fix"
	case e.Hold.GetGuard() == api.Hold_GUARD_NEEDED:
		return "a commit that must not be left out needs it: merge a fix"
	case slices.ContainsFunc(e.Reverts, func(id string) bool { return br.CommitByID(id).GetRevertedWith() != "" }):
		return "it reverts another culprit, which undoing it would bring back"
	case e.Seq > br.ShippedSeq && e.Seq <= br.Floor():
		return "it may be the fix for a build that was rolled back, whose fault undoing it would bring back, or a live commit that was rewritten: merge a fix"
	case proposal.GetState() >= api.Proposal_STATE_DECLINED:
		return fmt.Sprintf("%s was closed without being merged. `fleetwave rebuild %s` proposes it again", proposal.Url, fleet.Short(e.Id))
	case recent >= limit && e.Convicted || e.Revert.GetRefusal() == overTheLimit: // People have been told to deal with it, so time does not change this.
		return overTheLimit
	}
	return ""
}

// RevertWanted reports whether a builder should push a revert of this commit, even if others have failed to.
func (br *Branch) RevertWanted(c *api.Commit) bool {
	if r := c.GetRevert(); r == nil || c.RevertedBy != "" || r.Refusal != "" && len(r.RefusedOn) == 0 {
		return false
	}
	e := br.line.Entry(c)
	return e != nil && e.Convicted && !e.Fixed && !br.described.Live(c)
}

// MayTryRevert reports whether a builder may be given a commit's revert. One whose push was refused tries again after each round that the
// commit has lost since, because a repository with a passing fault answers just as one that will always refuse.
func (br *Branch) MayTryRevert(c *api.Commit, builder string) bool {
	return br.RevertWanted(c) &&
		(!slices.Contains(c.Revert.RefusedOn, builder) || c.Trial.GetLastLost().GetBegan().GetFleetMs() > c.Revert.LastRefused.GetFleetMs())
}

// RevertPending reports whether a revert of this commit is about to appear on the branch.
func (br *Branch) RevertPending(c *api.Commit) bool {
	return br.RevertWanted(c) && c.Revert.Refusal == ""
}

// MayBeFixed reports whether a revert must wait for something that could be the fix, and has yet to be tried. That may
// be on a tip that waits to be accepted.
func (br *Branch) MayBeFixed(culprit *api.Commit) bool {
	e := br.line.Entry(culprit)
	return e != nil && (e.AwaitsFix || br.HeadDoubtedMs != 0)
}

// RevertJob returns what a builder needs to know to revert a culprit.
func (br *Branch) RevertJob(c *api.Commit) *api.RevertJob {
	e := br.line.Entry(c)
	job := &api.RevertJob{
		Service: br.Spec, Culprit: br.Change(c), Because: fleet.Accusation(c), ProvedBy: slices.Clone(c.Revert.ProvedBy),
		Proposal: proto.CloneOf(br.Proposal(c)), FixesAfter: br.described.FixesAfter(e), PossibleFixes: slices.Clone(c.PossibleFixes),
	}
	job.OntoTriedTip = job.Proposal == nil && e.AwaitsTip()
	undone := []string{c.Id}
	for _, later := range br.line {
		isNeeded := func(id string) bool {
			return later.Out && slices.Contains(later.Hold.GetNeeds(), id) || later.Waits && br.described.DependsOn(later.Commit, br.CommitByID(id))
		}
		if later.Seq > c.Seq && slices.ContainsFunc(undone, isNeeded) {
			undone = append(undone, later.Id)
		}
		if later.Seq > c.Seq && br.described.Live(later.Commit) {
			job.Live = append(job.Live, later.Id)
		}
	}
	job.Dependants = undone[1:]
	return job
}

func (br *Branch) notePossibleFixes(culprit *api.Commit, ids []string) error {
	if len(ids) > 2*fleet.MaxPossibleFixes || slices.ContainsFunc(ids, improperID) {
		return rejection.Invalidf("give the ids of at most %d possible fixes", 2*fleet.MaxPossibleFixes)
	}
	if br.RevertWanted(culprit) {
		// A commit that has yet to be seen on the branch is left out, so the builder reports it again, and does not revert.
		culprit.PossibleFixes = slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return br.CommitByID(id) == nil })
	}
	return nil
}

// Change returns a commit together with the one that the branch had before it, which is what undoing it goes back to. That
// is not always its first parent: after a careless `git pull` it is the second.
func (br *Branch) Change(c *api.Commit) *api.Change {
	before := br.Commit(c.Seq - 1)
	for before.GetDropped() {
		before = br.Commit(before.Seq - 1)
	}
	return &api.Change{Commit: c.Id, Before: before.GetId()}
}

// RevertedWith returns a culprit that has been reverted, and the commits that were reverted with it, oldest first.
func (br *Branch) RevertedWith(culprit string) (commits []*api.Commit) {
	for _, c := range br.Commits {
		if c.RevertedWith == culprit {
			commits = append(commits, c)
		}
	}
	return commits
}

// RevertedInside takes what FindCommit has returned for a prefix. If that is a merge, and the commit that was meant has been reverted by
// itself, it returns a record of that commit, which is not part of the state. Otherwise it returns what it was given.
func (br *Branch) RevertedInside(found *api.Commit, prefix string) *api.Commit {
	i := slices.IndexFunc(found.Merged, func(id string) bool { return strings.HasPrefix(id, prefix) })
	if i < 0 || found.Dropped || found.RevertedBy != "" {
		return found
	}
	id := found.Merged[i]
	for _, later := range br.Commits[br.countUpTo(found.Seq-1):] {
		if !later.Dropped && slices.Contains(later.Reverts, id) {
			own := lists.At(found.MergedCommits, slices.IndexFunc(found.MergedCommits, func(c *api.Commit) bool { return c.Id == id }))
			return &api.Commit{
				Id: id, Seq: found.Seq, Seen: found.Seen, Subject: own.GetSubject(), Author: own.GetAuthor(),
				ShippedIn: found.ShippedIn, Shipped: found.Shipped, RevertedBy: later.Id,
			}
		}
	}
	return found
}

func (br Editor) announceRefusal(c *api.Commit) {
	br.notifyOfRevert(c, "commit.revert_refused")
	br.registry.Record(orders.ByTrain, "could not revert commit %s of %s: %s", fleet.Short(c.Id), br.Name(), c.Revert.Refusal)
}

func (br Editor) notifyOfRevert(culprit *api.Commit, event string) {
	id := fmt.Sprintf("%s-%s-%d-%s", br.Name(), fleet.Short(culprit.Id), culprit.Revert.Decided.GetFleetMs(), event)
	br.Announce(id, &api.Notice{Type: event, Commit: culprit.Id})
}

// finishRevert takes a builder's report. That comes after the builder has reported the commits on the branch, so only a refusal,
// a proposal or a possible fix is news.
func (br Editor) finishRevert(builder string, done *api.FinishRevertRequest) error {
	c := br.CommitByID(done.Culprit)
	if done.Proposal != nil {
		return br.takeProposal(c, done.Proposal)
	} else if len(done.PossibleFixes) > 0 {
		return br.notePossibleFixes(c, done.PossibleFixes)
	}
	if (done.Commit == "") == (done.Refusal == "") {
		return rejection.Invalidf("give either the revert's commit or the refusal")
	}
	if !br.MayTryRevert(c, builder) {
		return nil
	}
	refusal := builder + " could not push the revert: " + done.Refusal
	if done.Commit != "" {
		refusal = fmt.Sprintf("commit %s says that it reverts it, but the fault is still there", fleet.Short(done.Commit))
		if br.CommitByID(done.Commit) == nil {
			return nil // The builder's report of the branch was overtaken, and will be repeated.
		}
	}
	if !slices.Contains(c.Revert.RefusedOn, builder) {
		c.Revert.RefusedOn = append(c.Revert.RefusedOn, builder)
	}
	if c.Revert.LastRefused = br.registry.Now(); c.Revert.Refusal == "" {
		c.Revert.Refusal = fleet.Clip(refusal, maxFailureBytes)
		br.announceRefusal(c)
	}
	return nil
}

// noteReverts marks the commits that a new commit says it reverts. If one of them is a culprit, the commit counts as its
// revert whoever made it, so a person who is quicker than Fleetwave is not followed by a second one.
func (br Editor) noteReverts(revert *api.Commit) {
	var reverted []*api.Commit
	for _, id := range revert.Reverts {
		c := br.CommitByID(id)
		if c.GetDropped() {
			c = br.rebased(c) // A revert that is rebased goes on naming the old id.
		}
		if c == nil || c == revert || c.Dropped || c.RevertedBy != "" {
			continue
		}
		if c.RevertedBy = revert.Id; c.HoldOrder != nil {
			br.endDroppedHolds(c)
		}
		reverted = append(reverted, c)
	}
	slices.SortFunc(reverted, func(a, b *api.Commit) int { return cmp.Compare(a.Seq, b.Seq) })
	i := slices.IndexFunc(reverted, func(c *api.Commit) bool {
		return (c.CulpritBecause != "" || c.Trial.GetHeld() != nil || c.HoldOrder != nil) && c.ShippedIn == ""
	})
	if i < 0 {
		return
	}
	culprit := reverted[i]
	for _, c := range reverted[i:] {
		c.RevertedWith, c.Hold = culprit.Id, nil
	}
	if r := culprit.Revert; r != nil && (r.Refusal == "" || len(r.RefusedOn) > 0) { // Otherwise it was left to a person.
		culprit.Revert.Commit, culprit.Revert.Refusal = revert.Id, ""
		br.notifyOfRevert(culprit, "commit.reverted")
		br.registry.Record(orders.ByTrain, "commit %s of %s reverts the culprit %s and %d commits that conflict with it",
			fleet.Short(revert.Id), br.Name(), fleet.Short(culprit.Id), len(reverted[i+1:]))
	} else if culprit.Trial.GetHeld() != nil || culprit.HoldOrder != nil { // Receivers have been told that it is held.
		br.Announce(fmt.Sprintf("%s-%s-reverted-by-%s", br.Name(), fleet.Short(culprit.Id), fleet.Short(revert.Id)),
			&api.Notice{Type: "commit.reverted", Commit: culprit.Id})
	}
}

// forgetDroppedReverts follows a force push that has removed a revert. A culprit that it brings back is held again. Where commits
// may not be held, it waits in the queue, and so does all that came after it.
func (br Editor) forgetDroppedReverts() {
	for _, c := range br.Commits {
		if c.RevertedBy != "" && br.CommitByID(c.RevertedBy).GetDropped() {
			if br.RunsOnce() && !c.Dropped && c.ShippedIn == br.CommitByID(c.RevertedBy).ShippedIn {
				c.ShippedIn = "" // It went out only with its revert, so it has yet to have its run.
			}
			if c.ShippedIn == "" && !c.Dropped && !fleet.HoldsCommits(br.Spec.Source) {
				br.ShippedSeq = min(br.ShippedSeq, c.Seq-1)
			}
			c.RevertedBy, c.RevertedWith, c.Revert = "", "", nil
		}
		if c.Seq > br.ShippedSeq && !c.Dropped {
			c.ShippedIn, c.Shipped = "", nil
		}
	}
}

// revertsPartOf reports whether a commit reverts one that came to a release inside a merge.
func (br *Branch) revertsPartOf(revert *api.Commit, release *api.Release) bool {
	return slices.ContainsFunc(revert.Reverts, func(id string) bool {
		return slices.ContainsFunc(br.Commits, func(c *api.Commit) bool { return slices.Contains(c.Merged, id) && br.ContentsOf(release).Has(c) })
	})
}

// WithRevertedCommits returns the sequences of those releases that have a commit, and lack the later one that reverts it.
// A force push that has dropped their commit counts as a revert.
func (br *Branch) WithRevertedCommits(releases []*api.Release) (sequences []uint64) {
	// Once old commits have been forgotten, one that is not known is taken to be among them, and so in every release.
	forgotten := func(id string) bool { return br.hasForgottenAny() && br.CommitByID(id) == nil }
	for _, r := range releases {
		head := br.CommitByID(r.Commit).GetSeq()
		if br.CommitByID(r.Commit).GetDropped() || slices.ContainsFunc(br.Commits, func(c *api.Commit) bool {
			if c.Seq > head {
				return !c.Dropped && !c.Ignored && (slices.ContainsFunc(judge.EarlierReverted(c), forgotten) || br.revertsPartOf(c, r))
			}
			return c.RevertedBy != "" && !slices.Contains(r.Without, c.Id) && br.CommitByID(c.RevertedBy).GetSeq() > head
		}) {
			sequences = append(sequences, r.Sequence)
		}
	}
	return sequences
}
