package state

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A commit that fails on top of a culprit may be its fix all the same, if a second bad commit lies between the two. To rule that out takes
// a search of the commits in between, which is too slow to do for every commit of a busy branch. So it is done for the possible fixes: those
// that git says touch a file of the culprit or name it, and on a quiet branch the last chance as well.
//
// If the search convicts a second commit, the possible fix is tried with the culprit and without that one. If it passes, the first culprit
// counts as fixed, and the second is reverted instead.
//
// The second may only need the first, though, and a third may follow it. So the search then goes on without both, and the possible fix is
// tried without the third, and without the two. An entry in the log begins that part, since older logs were written without it.

// quietCommits is the most commits from a culprit to its last chance on a branch that counts as quiet.
const quietCommits = 8

// LastChance returns the id of the newest commit that a culprit's revert waits for in any case, or "" if there is none.
func (svc *Service) LastChance(culprit *api.Commit) string {
	if e := svc.line.Entry(culprit); e != nil && e.lastChance > e.Seq {
		return svc.Commit(e.lastChance).GetId()
	}
	return ""
}

func (svc *Service) notePossibleFixes(culprit *api.Commit, ids, late []string) error {
	improper := func(id string) bool { return fleet.CheckName("", id) != nil }
	if len(ids) > fleet.MaxPossibleFixes || len(late) > 2*fleet.MaxPossibleFixes || slices.ContainsFunc(slices.Concat(ids, late), improper) {
		return reject(Invalid, "give the ids of at most %d possible fixes", fleet.MaxPossibleFixes)
	}
	if svc.RevertWanted(culprit) {
		// A commit that has yet to be seen on the branch is left out, so the builder reports it again, and does not revert.
		culprit.PossibleFixes, culprit.LateFixes = ids, slices.DeleteFunc(slices.Clone(late), func(id string) bool { return svc.CommitByID(id) == nil })
	}
	return nil
}

// possibleFixesOf returns the seqs of a culprit's possible fixes. One that is not built stands for the next commit that is.
func (svc *Service) possibleFixesOf(culprit *Entry) (seqs []uint64) {
	var commits int
	var owed bool
	for seq := culprit.Seq + 1; seq <= culprit.lastChance && (commits <= quietCommits || len(culprit.PossibleFixes) > 0); seq++ {
		c := svc.Commit(seq)
		if owed = owed || slices.Contains(culprit.PossibleFixes, c.Id); Skipped(c) {
			continue
		}
		if commits++; owed || seq == culprit.lastChance && commits <= quietCommits {
			seqs, owed = append(seqs, seq), false
		}
	}
	for _, id := range culprit.LateFixes {
		c := svc.CommitByID(id)
		for Skipped(c) {
			c = svc.Commit(c.Seq + 1)
		}
		if c.GetSeq() > culprit.Seq {
			seqs = append(seqs, c.Seq)
		}
	}
	return seqs
}

// withoutLaterCulprits takes an entry that has failed on top of some faults. If it is a possible fix for one of them, and culprits lie between
// the two, it returns the same commit without those, until that has failed too. Otherwise it returns nil.
func (w *walk) withoutLaterCulprits(e *Entry) *Entry {
	for _, f := range w.faults {
		if !slices.Contains(f.possibleFixes, e.Seq) {
			continue
		}
		if w.noteIfInconclusive(e, f); !w.likelyToBeReverted(f) {
			continue
		}
		for _, between := range w.whatMayHideAFix(f) {
			probe := w.examine(e.Commit, w.leftOut(between...))
			switch {
			case probe.fixes(f) && w.earlier == nil:
				f.Fixed, f.fixHiddenBy = true, between
			case !probe.awaitsResult():
				w.noteIfInconclusive(probe, f)
				continue
			}
			probe.Ahead, probe.Fault, probe.mayBeTheFix, probe.probe = true, e.Fault, true, true
			return probe
		}
	}
	return nil
}

// noteIfInconclusive has a fault's revert wait for a build of a possible fix that needs another run: it has passed only outside the fault's
// regions, or one outage may explain its failures. The commit goes on to its next build meanwhile, so the fault gets a copy that names this one.
func (w *walk) noteIfInconclusive(e, fault *Entry) {
	svc, build := w.svc, e.attempts.settled.GetBuild()
	// A last chance that git does not link to the fault is seldom its fix, so one failure will do once later commits are waiting.
	unlikely := e.Seq == fault.lastChance && e.Seq != w.head && !slices.Contains(fault.PossibleFixes, e.Id)
	open := e.Status == Passed && !e.fixes(fault) ||
		e.Status == Failed && !unlikely && !svc.DidWellSince(e.Canaries, e.Canaries.Failures[len(e.Canaries.Failures)-1].Started.FleetMs)
	if open && e.Canaries.Cancelled < MaxCancelledRuns && svc.Build(build) != nil {
		again := *e
		again.Commit, again.Fault = &api.Commit{Id: e.Id, Seq: e.Seq, Build: build}, fault
		fault.inconclusive = append(fault.inconclusive, &again)
	}
}

// DidWellSince reports whether some program was started and stayed healthy where a build has failed, between its first failure and a fleet time.
func (svc *Service) DidWellSince(failed Standing, until int64) bool {
	first := failed.Failures[0]
	there := func(region string) bool { return slices.Contains(first.Regions, region) }
	return slices.ContainsFunc(svc.CanaryRuns, func(run *api.CanaryRun) bool {
		return run.Started.FleetMs >= first.Ended.FleetMs && run.Ended.FleetMs <= until &&
			(run.Result == api.CanaryRun_RESULT_PASSED || run.Outlasted) && slices.ContainsFunc(run.Regions, there)
	})
}

// OpenChances returns the builds that have a result and that a revert still waits for, newest first. One that has passed must be tried in its
// fault's regions. One that has failed must do so again, after another program has done well there.
func (svc *Service) OpenChances() (entries []*Entry) {
	for _, e := range slices.Backward(svc.line) {
		if e.Status == Passed && svc.HoldsUpARevert(e) {
			entries = append(entries, e)
		}
		if len(e.inconclusive) > 0 && svc.RevertPending(e.Commit) {
			entries = append(entries, e.inconclusive...)
		}
	}
	return entries
}

// whatMayHideAFix returns the sets of later culprits that a fault's possible fix is tried without, in turn. The smallest go first, since all
// that a pass has left out is reverted.
func (w *walk) whatMayHideAFix(f *Entry) [][]*api.Commit {
	var later []*api.Commit
	for _, culprit := range w.culprits {
		if culprit.Seq > f.Seq && !culprit.Fixed {
			later = append(later, culprit.Commit)
		}
	}
	switch {
	case len(later) == 0:
		return nil
	case len(later) == 1 || !f.SearchOn:
		return [][]*api.Commit{later}
	}
	return [][]*api.Commit{later[:1], later[1:2], later}
}

// searchedPast returns the second culprit that a commit is built without, because the search for a third has yet to reach a possible fix. It may be nil.
func (w *walk) searchedPast(c *api.Commit) *Entry {
	for _, f := range w.faults {
		if !f.SearchOn || len(f.possibleFixes) == 0 || c.Seq >= slices.Max(f.possibleFixes) {
			continue
		}
		if second := at(w.culprits, slices.IndexFunc(w.culprits, func(e *Entry) bool { return e.Seq > f.Seq })); second != nil && second.Ahead {
			return second
		}
	}
	return nil
}

// thirdSuspicion returns the entries whose results would show whether a third culprit lies before a possible fix.
func (l Line) thirdSuspicion(shippedSeq uint64) []*Entry {
	var newest *Entry
	for _, e := range l {
		if e.pastSecond && e.Failing() {
			return e.suspicion(shippedSeq)
		} else if e.pastSecond {
			newest = e
		}
	}
	if newest != nil && newest.awaitsResult() {
		return []*Entry{newest}
	}
	return nil
}

// SearchOn returns the command that has the search for what may hide a fix go on past a second culprit, or nil if none is due.
func (svc *Service) SearchOn() *api.Command {
	for _, e := range svc.line {
		if e.Convicted && svc.RevertPending(e.Commit) && svc.searchForHiddenFix(e) == stoppedAtSecond {
			return &api.Command{Kind: &api.Command_FinishRevert{FinishRevert: &api.FinishRevertRequest{Culprit: e.Id, SearchOn: true}}}
		}
	}
	return nil
}

// hidesAFix returns a commit's entry in the first walk, if that found it to be a culprit without which an earlier one is fixed.
func (w *walk) hidesAFix(c *api.Commit) *Entry {
	for _, f := range w.faults {
		if seen := w.earlier.Entry(f.Commit); seen != nil && slices.Contains(seen.fixHiddenBy, c) {
			return w.earlier.Entry(c)
		}
	}
	return nil
}

// awaitsResult reports whether builders or canaries have yet to say something about the entry, and may still do so.
func (e *Entry) awaitsResult() bool {
	return e.Status == Unbuilt || e.Status == Untried && e.Canaries.Cancelled < MaxCancelledRuns
}

// A fixSearch says how far it has been found out whether other bad commits have made a possible fix fail.
type fixSearch int

const (
	searchIsOver fixSearch = iota
	stillSearching
	// stoppedAtSecond means that a second culprit has been found, and that the commits between it and a possible fix have not been searched.
	stoppedAtSecond
)

func (svc *Service) searchForHiddenFix(culprit *Entry) fixSearch {
	if slices.ContainsFunc(culprit.inconclusive, func(e *Entry) bool { return e.Seq >= svc.Floor() }) {
		return stillSearching
	}
	if len(culprit.possibleFixes) == 0 || svc.BuildsElsewhere() {
		return searchIsOver
	}
	newest, convicted := slices.Max(culprit.possibleFixes), 0
	var searching, found, unsearched bool
	for _, e := range svc.line {
		switch {
		case e.Seq <= culprit.Seq:
		case e.probe && e.awaitsResult():
			return stillSearching
		case e.Ahead && !e.probe && e.fixes(culprit):
			searching, found, unsearched = false, false, false // Without the culprit, all is well up to here.
		case e.Seq < newest:
			unsearched = found
			// A pass outside the culprit's regions may have missed a second fault there. That build or a later one is tried there too.
			passedElsewhere := e.Ahead && e.Status == Passed && e.Fault == culprit && svc.Build(e.Build) != nil
			searching, found = searching || e.Suspect && !svc.trialIsInVain(e) || e.awaitsResult() || passedElsewhere, found || e.Convicted
			if e.Convicted {
				convicted++
			}
		}
	}
	switch {
	case searching && (!found || culprit.SearchOn && convicted < 2):
		return stillSearching
	case unsearched && !culprit.SearchOn:
		return stoppedAtSecond
	}
	return searchIsOver
}

// trialIsInVain reports whether a suspect has had a whole trial that could not convict it, for want of a control that builds. That is always so
// if the build command cannot leave a commit out.
func (svc *Service) trialIsInVain(e *Entry) bool {
	failures := e.attempts.failures
	if e.Status != BuildFailed {
		return svc.lacksControl(e)
	}
	return len(failures) >= failuresToConvict &&
		!slices.ContainsFunc(failures[len(failures)-failuresToConvict:], func(r *api.BuildResult) bool { return !r.ControlFailed })
}
