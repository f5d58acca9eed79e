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

// quietCommits is the most commits from a culprit to its last chance on a branch that counts as quiet.
const quietCommits = 8

// LastChance returns the id of the newest commit that a culprit's revert waits for in any case, or "" if there is none.
func (svc *Service) LastChance(culprit *api.Commit) string {
	if e := svc.line.Entry(culprit); e != nil && e.lastChance > e.Seq {
		return svc.Commit(e.lastChance).GetId()
	}
	return ""
}

func (svc *Service) notePossibleFixes(culprit *api.Commit, ids []string) error {
	if len(ids) > fleet.MaxPossibleFixes || slices.ContainsFunc(ids, func(id string) bool { return fleet.CheckName("", id) != nil }) {
		return reject(Invalid, "give the ids of at most %d possible fixes", fleet.MaxPossibleFixes)
	}
	if svc.RevertWanted(culprit) {
		culprit.PossibleFixes = ids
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
	return seqs
}

// withoutLaterCulprits takes an entry that has failed on top of some faults. If it is a possible fix for one of them, and culprits lie between
// the two, it returns the same commit without those, until that has failed too. Otherwise it returns nil.
func (w *walk) withoutLaterCulprits(e *Entry) *Entry {
	for _, f := range w.faults {
		if !slices.Contains(f.possibleFixes, e.Seq) || !w.likelyToBeReverted(f) {
			continue
		}
		var between []*api.Commit
		for _, culprit := range w.culprits {
			if culprit.Seq > f.Seq && !culprit.Fixed {
				between = append(between, culprit.Commit)
			}
		}
		if len(between) == 0 {
			continue
		}
		probe := w.examine(e.Commit, w.leftOut(between...))
		switch {
		case probe.fixes(f) && w.earlier == nil:
			f.Fixed, f.fixHiddenBy = true, between
		case !probe.awaitsResult():
			continue
		}
		probe.Ahead, probe.Fault, probe.mayBeTheFix, probe.probe = true, e.Fault, true, true
		return probe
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

// fixMayBeHidden reports whether it has yet to be found out if a second bad commit has made a possible fix fail.
func (svc *Service) fixMayBeHidden(culprit *Entry) bool {
	if len(culprit.possibleFixes) == 0 || svc.BuildsElsewhere() {
		return false
	}
	newest, searching, found := slices.Max(culprit.possibleFixes), false, false
	for _, e := range svc.line {
		switch {
		case e.Seq <= culprit.Seq:
		case e.probe && e.awaitsResult():
			return true
		case e.Ahead && !e.probe && e.fixes(culprit):
			searching, found = false, false // Without the culprit, all is well up to here.
		case e.Seq < newest:
			searching, found = searching || e.Suspect && !svc.trialIsInVain(e) || e.awaitsResult(), found || e.Convicted
		}
	}
	return searching && !found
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
