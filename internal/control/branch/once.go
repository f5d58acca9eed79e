package branch

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// With run.once no build carries another's commit: each is built and run in its turn, and only a person may pass one over.

// builtAhead is how many of the commits whose turns come next are built at once.
const builtAhead = 4

// RunsOnce reports whether the service has run.once. All of its releases then do.
func (br *Branch) RunsOnce() bool { return br.Spec.Run.GetOnce() }

// toRun returns the waiting entries that have not been skipped, oldest first. One with the very bytes of a skipped commit is skipped too,
// or it would repeat that one's run.
func (br *Branch) toRun() (entries []*judge.Entry) {
	skipped := map[string]bool{}
	for _, e := range br.line {
		build := e.Settled.GetBuild()
		switch {
		case !e.Waits:
		case e.Waiver != nil && !e.Waiver.Done:
			skipped[build] = build != ""
		case !skipped[build]:
			entries = append(entries, e)
		}
	}
	return entries
}

// deriveTurns has builders begin with the oldest commits, and not with the newest.
func (br Editor) deriveTurns() {
	if br.nextToRun = nil; !br.RunsOnce() {
		return
	}
	entries := br.toRun()
	var first []judge.Job
	for _, e := range entries[:min(len(entries), builtAhead)] {
		if br.nextToRun == nil {
			br.nextToRun = e
		}
		if e.Urgency != judge.Needless {
			e.Urgency = judge.Blocking
			first = append(first, e.Job())
		}
	}
	br.agenda = append(first, slices.DeleteFunc(br.agenda, func(j judge.Job) bool {
		return j.IsOwnTree() && slices.ContainsFunc(first, func(other judge.Job) bool { return other.Entry == j.Entry })
	})...)
}

// NextToRun returns the entry whose turn it is. It is nil if none waits, or if the service lacks run.once.
func (br *Branch) NextToRun() *judge.Entry { return br.nextToRun }

// awaitsItsTurn reports whether an entry of a service with run.once is not the next to run.
func (br *Branch) awaitsItsTurn(e *judge.Entry) bool { return br.RunsOnce() && e != br.nextToRun }

// CheckTurn refuses a release that would make a commit live without its own run.
func (br *Branch) CheckTurn(release *api.Release) error {
	contents, next := br.ContentsOf(release), br.nextToRun
	if own := br.line.Entry(contents.tip); br.RunsOnce() && own != nil && own.Waits && own != next {
		if next == nil || !contents.Has(next.Commit) {
			return rejection.Conflictf("commit %s, or another with its bytes, has been skipped: merge one that does its work", fleet.Short(own.Id))
		}
		return rejection.Conflictf("each commit of %s runs in its turn, and %s has yet to: see `fleetwave where %[2]s`", br.Name(), fleet.Short(next.Id))
	}
	return nil
}

// WhyCannotRun says why the commit whose turn it is will never run unless a person acts, or is empty.
func (br *Branch) WhyCannotRun() string {
	switch e := br.nextToRun; {
	case e == nil || e.HoldOrder != nil:
	case e.Status == judge.BuildFailed && !br.MayBuild(e.Commit) || e.Status == judge.BuildFailed && len(e.BuildFailures) > 1:
		return "it does not build"
	case len(e.Lacks) > 0 || e.AwaitsRevert != "" || e.Out:
		return "its tree has a commit that has been reverted"
	}
	return ""
}

// Waive records a person's word about a commit.
func (br Editor) Waive(c *api.Commit, waiver *api.Waiver) {
	if c != nil && c.ShippedIn == "" {
		c.Waiver = waiver
	}
}

// WaiveThrough records it also about every earlier commit that is still to run.
func (br Editor) WaiveThrough(last *api.Commit, waiver *api.Waiver) {
	upTo := br.contentsOfTree(&api.Tree{Commit: last.Id})
	for _, e := range br.toRun() {
		if e.Waiver == nil && upTo.reaches(e.Commit) {
			e.Waiver = waiver
		}
	}
	br.Waive(last, waiver)
}
