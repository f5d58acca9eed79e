package judge

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// A fault that outlasts a bake may be in the newest commit of the rollout that it has failed. That commit's build is barred, so both its
// suspicion and its rounds need a later tree.

// beginsALateFault reports whether such a commit is a suspect, and if so takes a later tree's failure for its own.
func (w *walk) beginsALateFault(e *Entry, later []*api.Commit) bool {
	if !e.isBarredByVerdict() || !e.NeedsLongRun || w.Outage || e.Parent == nil || e.Parent.Status != Passed || !w.differsByItsOwn(e) {
		return false
	}
	for _, c := range later {
		if tree := w.Evidence(c, e.Lacks, e.ClearedMs); tree.Status == Passed {
			return false
		} else if tree.Status == Failed && tree.Canaries.LongBakeMs() > 0 {
			e.failure = tree
			return true
		}
	}
	return false
}

func (e *Entry) isBarredByVerdict() bool {
	return e.Bar.GetCause() == api.Cause_CAUSE_VERDICT
}

// firstControl returns the oldest position on which a commit that is left out can be tried.
func (w *walk) firstControl(e *Entry) uint64 {
	oldest := max(e.Parent.seq(), w.tip)
	isLate := e.Trial.GetLongBakeMs() > 0 || e.failure.Canaries.LongBakeMs() > 0
	if next := slices.IndexFunc(w.line, func(later *Entry) bool { return later.Seq > e.Seq && !later.Out }); next >= 0 && isLate && e.isBarredByVerdict() {
		return max(oldest, w.line[next].Seq)
	}
	return oldest
}
