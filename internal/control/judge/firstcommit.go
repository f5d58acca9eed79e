package judge

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// A service's first commit has no tree before it that could have done well. Its control is a later tree without it. There may be no such
// tree that passes, as when the fault is older, or every commit needs the first. So the suspicion lasts only while there may yet be one.

// maxBadAtFirst is how many of a service's first commits may be left out before any tree has passed.
const maxBadAtFirst = 4

// beginsTheBranchBadly reports whether a failing commit with no tree before it is a suspect.
func (w *walk) beginsTheBranchBadly(e *Entry, later []*api.Commit) bool {
	failed := e.Status == BuildFailed || e.Status == Failed && !w.Outage
	if !w.maySuspectFirst || e.Parent != nil || len(e.Lacks) >= maxBadAtFirst {
		return false
	}
	// The next commit may be its fix, and is tried as that first.
	return w.outageInterruptsTrial(e) || failed && slices.ContainsFunc(later, func(c *api.Commit) bool {
		return w.Evidence(c, nil, e.ClearedMs).Failing() || w.Evidence(c, e.Lacks, e.ClearedMs).Failing()
	})
}

// suspectsFirstInVain reports whether a commit with no tree before it is a suspect, although the first tree without it cannot be its control.
func (w *walk) suspectsFirstInVain() bool {
	if !slices.ContainsFunc(w.out, func(e *Entry) bool { return e.Parent == nil && e.Suspect() && !w.outageInterruptsTrial(e) }) {
		return false
	}
	i := slices.IndexFunc(w.line, func(e *Entry) bool { return !e.Out })
	return i < 0 || !w.line[i].MayShip() || !w.line[i].awaitsResult() && w.line[i].Status != Passed
}

// outageInterruptsTrial reports whether an outage has come since a commit was last compared with a later tree. It then stays a suspect.
// There may be no stable release, so that only a tree without the commit can pass, and show that the outage is over.
func (w *walk) outageInterruptsTrial(e *Entry) bool {
	round := cmp.Or(e.Trial.GetOpen(), e.Trial.GetLast())
	return w.Outage && w.Find(round.GetControl().GetStandsFor()).GetSeq() > e.Seq && round.Began.GetFleetMs() > e.Trial.GetFreed().GetFleetMs()
}
