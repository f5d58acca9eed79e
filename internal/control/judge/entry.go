package judge

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// An Entry is one recent commit, with the tree in which it is to be built and shipped now.
type Entry struct {
	*api.Commit
	// Lacks has the earlier commits that its tree lacks, oldest first, and Evidence is about that tree.
	Lacks []string
	Evidence
	Urgency Urgency

	// Parent is the entry whose tree differs from this one's only by this commit, by those in Skips, and by any that return here.
	// It may be nil.
	Parent *Entry
	// Skips are the ids of the commits in between, for which CI has published no build.
	Skips []string
	// Fault is the nearest earlier entry whose failure this tree has inherited, and has not been shown to be free of. It may be nil.
	Fault *Entry
	// Fixed means that it has failed, and that a later tree with it has passed the same test or shipped.
	Fixed bool

	// Hold says why the commit is not shipping, or is nil.
	Hold *api.Hold
	// RevertedNeeds are the commits that it depends on, and that have been reverted. It stays out until it is freed or reverted too.
	RevertedNeeds []string
	// Out means that the trees after it lack it. Its own tree never ships.
	Out bool
	// MayBeLeftOut means that it has yet to ship, and that no rule keeps trains from going on without it.
	MayBeLeftOut bool
	// Waits means that its tree has something that the stable release lacks.
	Waits bool
	// Provisional means that its tree lacks a suspect, and may ship only once that has lost a round.
	Provisional bool
	// Stopped means that its tree lacks a commit that must not be overtaken. It is neither built nor shipped.
	Stopped bool
	// AwaitsRevert is the id of a commit that reverts part of a merge in its tree. It may be built, but ships only with that.
	AwaitsRevert string

	// OnTrial means that it is a suspect, or has lost a round and has not been freed.
	OnTrial bool
	// Named means that it has lost enough rounds to be called a culprit. Convicted means that it has gone on losing for so long
	// that it is to be reverted, and AwaitsFix that something which may be its fix has yet to be tried first.
	Named, Convicted, AwaitsFix bool
	// Outrun means that it is convicted, and that the branch moves too fast for its rounds to reach the tip.
	Outrun bool
	// MayNeed has the earlier commits without which it has last lost. It is not named until each is back, or off the branch.
	MayNeed []string
	// Next is the round that it should have next, or nil.
	Next *Wanted

	// NeedsProbe means that it may be tried on the stable release, and that no such probe has been built. Probed is what its own has shown.
	NeedsProbe bool
	Probed     Evidence
	// probeAwaited means that its own probe has yet to run, and probePending that some probe may yet say something about it.
	probeAwaited, probePending bool

	// failure is the evidence that made it a suspect. For a commit that was returning, that is about a later tree.
	failure Evidence
	// accusedWith has the commits on trial, itself among them, that one run of a probe has made suspects.
	accusedWith []*Entry
	// recurred means that a later tree has inherited its failure, and has failed to build too.
	recurred bool
	// returnsAt is the first position whose tree may have it again, if it is out only until then.
	returnsAt uint64
	// laterNeeds are the later commits that bring back what it depends on, and neededUpTo is the position of the last.
	laterNeeds []string
	neededUpTo uint64
	// leftOut has the entries of the commits in Lacks, if it is in the line.
	leftOut []*Entry
	// returning has the commits that its tree is the first to have again.
	returning []*Entry
	// roundUrgency is that of its open or next round.
	roundUrgency Urgency
	// hearing is nil if it has none.
	hearing *hearing
}

// Tree returns the entry's tree.
func (e *Entry) Tree() *api.Tree { return &api.Tree{Commit: e.Id, Without: e.Lacks} }

// HoldReason returns why the commit is not shipping, or REASON_UNSPECIFIED. The entry may be nil.
func (e *Entry) HoldReason() api.Hold_Reason {
	if e == nil {
		return api.Hold_REASON_UNSPECIFIED
	}
	return e.Hold.GetReason()
}

// Suspect reports whether it is on trial, and has yet to lose a round.
func (e *Entry) Suspect() bool { return e.OnTrial && e.Trial.GetHeld() == nil }

// MayShip reports whether nothing but a pass, and the round of a suspect that it lacks, stands between its tree and the train.
func (e *Entry) MayShip() bool {
	return e.Waits && !e.Out && !e.Stopped && e.AwaitsRevert == "" && !e.Failing() && e.Status != Conflicting
}

// OnHosts reports whether it has failed on hosts, and not in its build.
func (e *Entry) OnHosts() bool {
	if e.Trial.GetHeld() != nil {
		return e.Trial.OnHosts
	}
	return e.failure.Status != BuildFailed
}

// FailedIn returns the regions in which it has failed. It is empty if it does not build.
func (e *Entry) FailedIn() []string {
	return distinct(slices.Concat(e.failure.Canaries.FailedIn(), e.Trial.GetRegions()))
}

// Regions returns where an inherited fault has shown, if it has more than once. The entry must pass in one of them.
func (e *Entry) Regions() []string {
	if f := e.Fault; f != nil && (f.Trial.GetHeld() != nil || len(f.Canaries.Failures) > 1 || len(f.Canaries.FailedOn()) > 1) {
		return f.FailedIn()
	}
	return nil
}

// Unbuildable returns the commits, oldest first, that may be why an entry has failed on canaries, and that cannot be tried since they do not build.
func (e *Entry) Unbuildable() (ids []string) {
	for p := e.Parent; e.Status == Failed && p != nil && p.Status == BuildFailed; p = p.Parent {
		ids = append(ids, p.Id)
	}
	slices.Reverse(ids)
	return ids
}

// fixes reports whether a tree has passed the test that an earlier one failed. Canaries cannot make up for a failed rollout.
func (e Evidence) fixes(fault *Entry) bool {
	switch {
	case fault.Status == Barred || fault.HeldByWaves():
		return false
	case !fault.OnHosts():
		return e.Status >= Untried
	}
	return e.Status == Passed && e.Canaries.PassedIn(fault.FailedIn()...)
}

// doesWell reports whether a tree has passed or is running. A round has a control of its own, so the search for a suspect need not wait
// for the end of a bake.
func (e Evidence) doesWell() bool {
	return e.Status == Passed || (e.Status == Untried && e.Canaries.Running.GetOpened() != nil)
}

// awaitsResult reports whether builders or canaries have yet to say something about a tree, and may still do so.
func (e Evidence) awaitsResult() bool {
	return e.Status == Unbuilt || e.Status == Untried && e.Canaries.Cancelled < MaxCancelledRuns
}

// A Line is the recent commits of a branch, oldest first, without those that have been reverted before they could ship.
type Line []*Entry

// Entry returns a commit's entry, or nil.
func (l Line) Entry(c *api.Commit) *Entry {
	if i := l.index(c.GetSeq()); i < len(l) && l[i].Seq == c.GetSeq() {
		return l[i]
	}
	return nil
}

// index counts the entries before a position.
func (l Line) index(seq uint64) int {
	i, _ := slices.BinarySearchFunc(l, seq, func(e *Entry, seq uint64) int { return cmp.Compare(e.Seq, seq) })
	return i
}

// Head returns the newest entry that is not left out, or nil.
func (l Line) Head() *Entry {
	for _, e := range slices.Backward(l) {
		if !e.Out && !e.Stopped {
			return e
		}
	}
	return nil
}

func ids(entries []*Entry) (ids []string) {
	for _, e := range entries {
		ids = append(ids, e.Id)
	}
	return ids
}

// anyOf reports whether one of some commits is among the entries.
func anyOf(ids []string, entries []*Entry) bool {
	return slices.ContainsFunc(entries, func(e *Entry) bool { return slices.Contains(ids, e.Id) })
}
