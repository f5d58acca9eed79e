package judge

import (
	"cmp"
	"math"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// A Review is what follows from a branch's evidence.
type Review struct {
	Line Line
	// Agenda is the work for builders, stores and canaries, most urgent first.
	Agenda []Job
}

// Judge reviews a branch. It changes nothing that it is given.
func Judge(b *Branch) Review {
	w := newWalk(b, math.MaxUint64, b.NoCommitIsLive && !b.BuiltElsewhere)
	if w.maySuspectFirst && w.suspectsFirstInVain() {
		w = newWalk(b, math.MaxUint64, false)
	}
	head := w.line.Head()
	if slices.ContainsFunc(w.out, func(e *Entry) bool { return e.returnsAt > head.seq() }) && !w.restsOnItsRun(head) && !w.shipsFirst(head) {
		// The commit with which another was to return has been left out itself. On a quiet branch no later one would come.
		w = newWalk(b, head.seq(), w.maySuspectFirst)
	}
	for _, e := range w.line {
		if e.OnTrial {
			w.onTrial = append(w.onTrial, e)
		}
		if e.Out {
			w.allOut = append(w.allOut, e)
		}
	}
	for _, e := range w.onTrial {
		w.decide(e)
		w.planRound(e)
		w.planHearing(e)
		w.putOffAfterWaves(e)
		e.AwaitsFix = e.AwaitsFix || w.awaitsWholeRound(e)
	}
	w.readProbes()
	w.groupAccused()
	return Review{Line: w.line, Agenda: w.agenda()}
}

// shipsFirst reports whether the head is on its way to the train, and would take long to build again with a commit that returns.
func (w *walk) shipsFirst(head *Entry) bool {
	return w.Slow && head != nil && head.MayShip() && head.Fault == nil && !w.Live(head.Commit) && (head.awaitsResult() || head.Status == Passed)
}

// restsOnItsRun reports whether an entry is the head only because its unfinished run makes a suspect of the next. If a commit returned in
// its tree, that run would be cancelled, and the suspicion with it, again and again.
func (w *walk) restsOnItsRun(head *Entry) bool {
	isSuspectedChild := func(e *Entry) bool { return e.Parent == head && e.Suspect() }
	return head != nil && head.Status == Untried && head.doesWell() && slices.ContainsFunc(w.out, isSuspectedChild)
}

func (e *Entry) seq() uint64 {
	if e == nil {
		return 0
	}
	return e.Seq
}

// A walk goes along a branch, and carries what the commits so far say about the next.
type walk struct {
	*Branch
	// tip is the seq of the newest live commit. Trees before that are history, and stay as they were.
	tip uint64
	// lastReturn is the latest position at which a commit that has been freed may return.
	lastReturn uint64
	partial    []partialRevert
	// maySuspectFirst means that a commit with no tree before it can be a suspect.
	maySuspectFirst bool
	// accused has, by id, the commits that failed probes point at.
	accused map[string]Evidence

	line Line
	// onTrial and allOut have those of the line that are on trial, and that are left out, once it is complete.
	onTrial, allOut []*Entry
	// out has the commits that the next tree lacks, oldest first. Those that await their revert's position have no Hold.
	out []*Entry
	// faults are the entries that the next tree has, in which a failure began that no later one has fixed.
	faults []*Entry
	parent *Entry
	// When a commit is cleared, the later ones that failed before then get another try: the cause was probably the same.
	clearedMs int64
}

func newWalk(b *Branch, lastReturn uint64, maySuspectFirst bool) *walk {
	w := &walk{Branch: b, lastReturn: lastReturn, partial: b.partialReverts(), maySuspectFirst: maySuspectFirst, accused: b.accusedByProbes()}
	for _, c := range b.Commits {
		if b.Live(c) {
			w.tip = c.Seq
		}
	}
	for i, c := range b.Commits {
		switch live := b.Live(c); {
		case !live && w.revertedBeforeShipping(c):
			w.out = append(w.out, &Entry{Commit: c})
		case c.Seq >= w.tip:
			w.step(c, b.Commits[i+1:])
		case live:
			w.join(w.examine(c, c.Without, nil))
		default:
			w.leftBehind(c)
		}
	}
	return w
}

// revertedBeforeShipping reports whether a commit that is not live is to be left out until the position of its revert.
func (w *walk) revertedBeforeShipping(c *api.Commit) bool {
	if c.RevertedBy == "" {
		return false
	} else if !w.Find(c.RevertedBy).GetIgnored() {
		return true
	}
	// An ignored revert gets no build to wait for. It had nothing left to undo, so a commit in between has done that.
	wasOut := c.RevertedWith != "" || c.Seq < w.tip || c.Trial.GetHeld() != nil || c.HoldOrder != nil
	return wasOut || w.examine(c, ids(w.out), nil).Failing()
}

// examine returns a commit's entry for one tree, which some other commits return in.
func (w *walk) examine(c *api.Commit, lacks []string, returning []*Entry) *Entry {
	since := max(w.clearedMs, c.Trial.GetFreed().GetFleetMs())
	for _, back := range returning {
		since = max(since, back.Trial.GetFreed().GetFleetMs())
	}
	e := &Entry{Commit: c, Lacks: lacks, Evidence: w.Evidence(c, lacks, since), Parent: w.parent, returning: returning, RevertedNeeds: w.revertedNeeds(c)}
	e.ClearedMs, e.failure, e.Waits = max(e.ClearedMs, since), e.Evidence, c.ShippedIn == "" || len(returning) > 0
	e.Waits = e.Waits || c.ShipsAgain && !c.BuiltOtherwise && c.Seq == w.tip
	e.laterNeeds, e.neededUpTo = w.laterNeeds(c)
	if p := e.Parent; w.BuiltElsewhere && p != nil && p.Status < Untried {
		e.Parent, e.Skips = p.Parent, append(p.Skips, p.Id) // An entry has one child, so they can all share an array.
	}
	// CI may have published an earlier commit's build only since this one lost, and the fault may begin there.
	lostToOlder := w.Find(c.Trial.GetLastLost().GetControl().GetStandsFor()).GetSeq() < e.Parent.seq()
	if w.BuiltElsewhere && lostToOlder && e.Parent.Failing() {
		return e
	}
	if c.Trial.GetHeld() != nil && e.Status != Conflicting {
		// One pass does not free it, whatever that says of its build.
		if e.OnTrial, e.Status = true, BuildFailed; c.Trial.OnHosts {
			e.Status = Failed
		}
	}
	return e
}

// leftBehind takes a commit that a later one has overtaken.
func (w *walk) leftBehind(c *api.Commit) {
	e := w.examine(c, c.Without, nil)
	reason, needed := api.Hold_REASON_RETURNING, union(c.Hold.GetNeeds(), ids(w.needs(e, w.out)))
	switch {
	case c.HoldOrder != nil:
		reason = api.Hold_REASON_ORDER
	case c.Trial.GetHeld() != nil:
		reason, e.OnTrial = api.Hold_REASON_LOST, true
	case anyOf(needed, w.out) || len(e.RevertedNeeds) > 0 || slices.ContainsFunc(e.laterNeeds, w.hasYetToShip):
		reason = api.Hold_REASON_NEEDS
	default:
		e.returnsAt = max(w.tip, min(c.Trial.GetReturnsAt(), w.lastReturn))
	}
	w.leaveOut(e, reason, needed)
	e.MayBeLeftOut = w.guard(c) == unguarded
	if c.InOrder { // The rule is newer than the release that overtook it.
		e.Hold.Guard, e.returnsAt = api.Hold_GUARD_IN_ORDER, min(e.returnsAt, w.tip)
	} else if c.HoldOrder != nil && !w.MayHold {
		e.Hold.Guard = api.Hold_GUARD_POLICY
	}
}

func (w *walk) hasYetToShip(id string) bool { return !w.Live(w.Find(id)) }

// step finds the tree of a commit that no later one has overtaken, and puts the commit in the line or leaves it out.
func (w *walk) step(c *api.Commit, later []*api.Commit) {
	if c.Seq > w.tip {
		w.takeBackInOrder()
	}
	lacking, returning := w.releasedBy(c, true)
	e := w.examine(c, ids(lacking), returning)
	if fails := !e.OnTrial && e.Failing() && e.Status != Barred; len(returning) > 0 && (fails || e.Status == Conflicting) {
		// What returns is suspected only where this commit has done well without it. Otherwise it waits for a later one.
		stillOut, _ := w.releasedBy(c, false)
		alone := w.examine(c, ids(stillOut), nil)
		if fails && (w.Live(c) || alone.fixes(e)) && !w.Outage && !w.inherits(e) {
			w.suspectReturning(e)
			w.step(c, later)
			return
		}
		if e.Status == Conflicting && (w.Live(c) || alone.Status > Conflicting) {
			w.findConflictOnReturn(e)
			w.step(c, later)
			return
		}
		lacking, e = stillOut, alone
	}

	guard, needed := w.guard(c), w.needs(e, lacking)
	if len(needed) > 0 && guard != unguarded && c.HoldOrder == nil && w.takeBack(needed) {
		w.step(c, later)
		return
	}
	lacksNeed := len(needed)+len(e.RevertedNeeds)+len(e.laterNeeds) > 0
	if shipsAgain := c.ShipsAgain && c.ShippedIn != ""; !e.OnTrial && !lacksNeed && !shipsAgain { // Only its output is new.
		e.OnTrial = w.beginsAFault(e) || guard == unguarded && (w.suspectByProbe(e) || w.beginsALateFault(e, later) || w.beginsTheBranchBadly(e, later))
	}
	e.MayBeLeftOut = guard == unguarded
	returnsAt := min(c.Trial.GetReturnsAt(), w.lastReturn)
	switch {
	case guard == api.Hold_GUARD_LIVE:
	case c.HoldOrder != nil:
		w.leaveOut(e, api.Hold_REASON_ORDER, ids(needed))
		e.Hold.Guard, e.OnTrial = guard, false
		return
	case e.OnTrial && guard == unguarded && !w.fixedAlready(e, later):
		w.leaveOut(e, reasonOfTrial(e), ids(needed))
		return
	case lacksNeed:
		w.leaveOut(e, api.Hold_REASON_NEEDS, ids(needed))
		e.Hold.Guard = guard
		return
	case returnsAt > c.Seq && guard == unguarded:
		w.leaveOut(e, api.Hold_REASON_RETURNING, nil)
		e.returnsAt, e.OnTrial = returnsAt, false
		return
	}
	if e.OnTrial {
		e.Hold = &api.Hold{Reason: reasonOfTrial(e), Guard: guard}
	}
	for _, lacked := range lacking {
		e.Provisional = e.Provisional || lacked.HoldReason() == api.Hold_REASON_SUSPECT
		e.Stopped = e.Stopped || lacked.Hold.GetGuard() != unguarded && (e.Waits || !lacked.InOrder)
	}
	e.AwaitsRevert = w.revertLackedBy(e)
	w.out, e.leftOut = lacking, lacking
	w.join(e)
}

// A partialRevert takes back a commit that came in a merge which is not live. Only whole merges can be left out.
type partialRevert struct{ merge, revert *api.Commit }

func (b *Branch) partialReverts() (all []partialRevert) {
	revertOf := map[string]*api.Commit{}
	for _, c := range slices.Backward(b.Commits) {
		for _, id := range c.Merged {
			if revert := revertOf[id]; revert != nil && !b.Live(c) {
				all = append(all, partialRevert{c, revert})
			}
		}
		for _, id := range c.Reverts {
			revertOf[id] = c
		}
	}
	return all
}

// revertLackedBy returns the id of a partial revert whose merge an entry's tree has, and which it lacks. It is empty if there is none.
func (w *walk) revertLackedBy(e *Entry) string {
	has := func(c *api.Commit) bool { return c.Seq <= e.Seq && !slices.Contains(e.Lacks, c.Id) }
	for _, p := range w.partial {
		if has(p.merge) && !has(p.revert) {
			return p.revert.Id
		}
	}
	return ""
}

func reasonOfTrial(e *Entry) api.Hold_Reason {
	if e.Suspect() {
		return api.Hold_REASON_SUSPECT
	}
	return api.Hold_REASON_LOST
}

func (w *walk) leaveOut(e *Entry, reason api.Hold_Reason, needs []string) {
	e.Hold, e.Out, e.Waits, e.returning = &api.Hold{Reason: reason, Needs: union(needs, e.RevertedNeeds, e.laterNeeds)}, true, true, nil
	w.line, w.out = append(w.line, e), append(w.out, e)
}

// join puts an entry in the line.
func (w *walk) join(e *Entry) {
	w.faults = slices.DeleteFunc(w.faults, func(f *Entry) bool {
		if f.Fixed = f.Fixed || e.fixes(f); f.Fixed && !f.Out {
			f.Hold = nil
		}
		return e.fixes(f) || f.Fixed && e.Waits
	})
	if len(w.faults) > 0 {
		e.Fault = w.faults[len(w.faults)-1]
	}
	if e.Seq < w.tip {
		e.OnTrial = e.OnTrial || w.beginsAFault(e)
	}
	if e.Failing() && (e.OnTrial || !w.inherits(e)) {
		if e.Fixed = !e.Waits; e.Fixed {
			e.Hold = nil
		}
		w.faults = append(w.faults, e)
	}
	if e.Fault != nil && e.Status == BuildFailed {
		e.Fault.recurred = true
	}
	w.line, w.parent, w.clearedMs = append(w.line, e), e, e.ClearedMs
}

// inherits reports whether an earlier fault in a tree explains its failure.
func (w *walk) inherits(e *Entry) bool {
	return slices.ContainsFunc(w.faults, func(f *Entry) bool {
		return (f.Status == BuildFailed) == (e.Status == BuildFailed) && !(f.Fixed && e.Waits)
	})
}

// beginsAFault reports whether a tree has failed where the one before it has not.
func (w *walk) beginsAFault(e *Entry) bool {
	p := e.Parent
	if p == nil || w.inherits(e) || !w.differsByItsOwn(e) {
		return false
	}
	// In an outage every commit fails beside a parent that passed before it, so one suspect at a time is compared with the same parent.
	if slices.ContainsFunc(w.out, func(out *Entry) bool { return out.Seq > p.Seq && out.HoldReason() == api.Hold_REASON_SUSPECT }) {
		return false
	}
	// Probes stand in for the tree before it, if every other commit has passed one. If this commit has, they speak for it.
	onlyUnproven := false
	if w.Probing && e.Failing() {
		unproven := w.Unproven.in(e)
		if onlyUnproven = len(unproven) == 1 && unproven[0] == e.Commit; len(unproven) > 0 && !onlyUnproven {
			return false
		}
	}
	switch e.Status {
	case BuildFailed:
		return !w.BuiltElsewhere && (p.Status >= Untried || onlyUnproven)
	case Failed:
		return !w.Outage && !w.belowFloor(p.Commit) && (p.doesWell() || onlyUnproven)
	}
	return false
}

// differsByItsOwn is false if an entry has a commit that its parent lacks, other than those that return here or are reverted here.
func (w *walk) differsByItsOwn(e *Entry) bool {
	isExtra := func(id string) bool {
		return !slices.Contains(e.Lacks, id) && !anyOf([]string{id}, e.returning) && !w.isUndoneAt(id, e.Seq)
	}
	return !w.lacksWhatItsParentHas(e) && !slices.ContainsFunc(e.Parent.Lacks, isExtra) &&
		!slices.ContainsFunc(w.out, func(out *Entry) bool { return out.Seq > e.Parent.Seq && isExtra(out.Id) })
}

// lacksWhatItsParentHas can be true once a commit has shipped in another tree than the one in which its child was last built.
func (w *walk) lacksWhatItsParentHas(e *Entry) bool {
	return e.Parent != nil && slices.ContainsFunc(e.Lacks, func(id string) bool {
		return w.Find(id).GetSeq() <= e.Parent.Seq && !slices.Contains(e.Parent.Lacks, id)
	})
}

// isUndoneAt reports whether a commit's revert is at or before a position.
func (w *walk) isUndoneAt(id string, seq uint64) bool {
	by := w.Find(id).GetRevertedBy()
	return by != "" && w.Find(by).GetSeq() <= seq
}

// fixedAlready reports whether a later tree with a suspect had passed before the suspect lost a round. It then ships with that fix.
// A tree that mends a build and fails on hosts is none: only leaving the suspect out shows where that fault began.
func (w *walk) fixedAlready(e *Entry, later []*api.Commit) bool {
	return slices.ContainsFunc(later, func(c *api.Commit) bool {
		isUndone := func(id string) bool { return w.isUndoneAt(id, c.Seq) }
		evidence := w.Evidence(c, slices.DeleteFunc(slices.Clone(e.Lacks), isUndone), e.ClearedMs)
		// That tree has just passed a round, and may yet need a longer run. To leave the suspect out again would cancel that run, every time.
		if last := e.Trial.GetLast(); e.Suspect() && last.GetOutcome() == api.Round_OUTCOME_PASSED && last.OnHosts &&
			evidence.Status == Untried && evidence.awaitsResult() && evidence.Settled.GetBuild() == last.Suspect.Build {
			return true
		}
		provedMs := evidence.Settled.GetEnded().GetFleetMs()
		if e.OnHosts() {
			provedMs = evidence.Canaries.FirstPassedMs
		}
		return evidence.fixes(e) && evidence.Status != Failed && (e.Suspect() || provedMs <= e.Trial.Held.FleetMs)
	})
}

// releasedBy returns what a commit's tree lacks, and the commits that it is the first to have again. It lacks no commit whose revert it
// has. With mayReturn it has those that have been freed, and those that were out only for their sake.
func (w *walk) releasedBy(c *api.Commit, mayReturn bool) (lacking, returning []*Entry) {
	lacking = w.out
	isDue := func(e *Entry) bool {
		switch e.HoldReason() {
		case api.Hold_REASON_UNSPECIFIED:
			return w.Find(e.RevertedBy).GetSeq() <= c.Seq && !anyOf([]string{e.RevertedBy}, lacking)
		case api.Hold_REASON_RETURNING, api.Hold_REASON_NEEDS:
			return mayReturn && max(e.returnsAt, e.neededUpTo) <= c.Seq && !anyOf(e.Hold.Needs, lacking) && len(e.RevertedNeeds) == 0
		}
		return false
	}
	for i := slices.IndexFunc(lacking, isDue); i >= 0; i = slices.IndexFunc(lacking, isDue) {
		if lacking[i].Hold != nil {
			returning = append(returning, lacking[i])
		}
		lacking = slices.Concat(lacking[:i], lacking[i+1:])
	}
	return lacking, returning
}

// suspectReturning puts on trial what may have made a tree fail by returning in it. That is the newest commit which no round has
// tried. If all have passed together, it is those that were on trial before.
func (w *walk) suspectReturning(failed *Entry) {
	var tried []string
	for _, e := range failed.returning {
		if last := e.Trial.GetLast(); last.GetOutcome() == api.Round_OUTCOME_PASSED {
			tried = slices.Concat(tried, last.Dependants, []string{e.Id}, Companions(last))
			if last.Whole {
				tried = ids(failed.returning)
			}
		}
	}
	suspects := slices.DeleteFunc(slices.Clone(failed.returning), func(e *Entry) bool { return slices.Contains(tried, e.Id) })
	if len(suspects) > 0 {
		suspects = suspects[len(suspects)-1:]
	} else {
		suspects = slices.DeleteFunc(slices.Clone(failed.returning), func(e *Entry) bool { return e.Trial.GetFreed() == nil })
	}
	for _, e := range suspects {
		e.OnTrial, e.failure, e.returnsAt, e.Hold.Reason = true, failed.Evidence, 0, api.Hold_REASON_SUSPECT
		if e.Trial.GetLosses() > 0 {
			e.Hold.Reason = api.Hold_REASON_LOST // Nobody need wait for it to lose again.
		}
	}
	// Earlier trees that lack a suspect were put in the line before it was one.
	for _, e := range w.line {
		lacksSuspect := slices.ContainsFunc(suspects, func(suspect *Entry) bool {
			return suspect.Hold.Reason == api.Hold_REASON_SUSPECT && slices.Contains(e.Lacks, suspect.Id)
		})
		e.Provisional = e.Provisional || (lacksSuspect && !e.Out && e.Seq > w.tip)
	}
	// One that was suspected before what it needs can have no control, and joins the rounds of that instead.
	for _, e := range w.out {
		if e.HoldReason() == api.Hold_REASON_SUSPECT && anyOf(e.Hold.Needs, suspects) && !slices.Contains(suspects, e) {
			e.OnTrial, e.Hold.Reason, suspects = false, api.Hold_REASON_NEEDS, append(suspects, e)
		}
	}
}

// findConflictOnReturn takes a tree that git cannot make because of some commit that returns in it, and halves those to find the first.
// That one needs what it conflicts with. Until it is found, only as many return as the next step of the search takes.
func (w *walk) findConflictOnReturn(e *Entry) {
	returning := slices.SortedFunc(slices.Values(e.returning), func(a, b *Entry) int { return cmp.Compare(a.Seq, b.Seq) })
	letReturn := func(n int) *Entry {
		for i, back := range returning {
			if back.returnsAt = e.Seq; i >= n {
				back.returnsAt++
			}
		}
		lacking, returned := w.releasedBy(e.Commit, true)
		return w.examine(e.Commit, ids(lacking), returned)
	}
	fit, tooMany := 0, len(returning)
	for fit+1 < tooMany {
		switch n := (fit + tooMany) / 2; letReturn(n).Status {
		case Unbuilt:
			return
		case Conflicting:
			tooMany = n
		default:
			fit = n
		}
	}
	conflicting, first := letReturn(tooMany), returning[fit]
	lacking, _ := w.releasedBy(e.Commit, true)
	letReturn(len(returning))
	first.Hold.Reason, first.Hold.Needs = api.Hold_REASON_NEEDS, slices.Concat(first.Hold.Needs, ids(w.needs(conflicting, lacking)))
	first.returnsAt = e.Seq + 1
}

// takeBackInOrder ends the overtaking of commits on trial that nothing may overtake any more. Any later commit may be their fix.
func (w *walk) takeBackInOrder() {
	for _, e := range w.out {
		if e.OnTrial && e.Hold.Guard == api.Hold_GUARD_IN_ORDER && w.takeBack([]*Entry{e}) {
			e.Hold.Guard = api.Hold_GUARD_IN_ORDER
		}
	}
}

// takeBack puts commits in the line again, because one that must not be left out needs them. That one may be their fix. It reports
// false, and does nothing, if an order or a revert keeps any of them out.
func (w *walk) takeBack(needed []*Entry) bool {
	needed = withTheirNeeds(needed, w.out)
	if slices.ContainsFunc(needed, func(e *Entry) bool {
		return e.Hold == nil || e.HoldOrder != nil || len(e.RevertedNeeds)+len(e.laterNeeds) > 0
	}) {
		return false
	}
	for _, e := range needed {
		if e.Hold.Guard = api.Hold_GUARD_NEEDED; e.OnTrial {
			w.faults = append(w.faults, e)
		}
	}
	w.out = slices.DeleteFunc(slices.Clone(w.out), func(e *Entry) bool { return slices.Contains(needed, e) })
	return true
}
