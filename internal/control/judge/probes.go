package judge

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// When builds are slow and commits many, each fault in the line hides the next, and faults come faster than the line can find them. So on
// such a branch each commit gets a probe: it is applied to the newest tree that has passed, and built and run there. Probes find faults side
// by side. They never ship, and can only make a suspect: a round decides. See journal/probes.md.

const (
	// hidingRisk is the expected number of faults before a commit from which it gets a probe.
	hidingRisk = 0.35
	// hopelessRisk is the expected number of faults in a tree from which probes go before it.
	hopelessRisk = 1.2
	// The share of bad commits is measured on the latest rateWindow, as if one in assumedOneIn had been bad before those.
	rateWindow, assumedOneIn = 500, 100
	// lineEvery is how far apart the trees are that are built of commits with probes.
	lineEvery = 4
	// milestoneEvery is how far apart those are that go before the probes.
	milestoneEvery = 3 * lineEvery
	// roundsBeforeProbes is how many held commits, the oldest, have their rounds built before the probes. No train waits for those rounds.
	roundsBeforeProbes = 3
)

// BadShare returns the share of commits that are expected to be bad, given all that are remembered.
func BadShare(commits []*api.Commit) float64 {
	bad, judged := 1, assumedOneIn
	for _, c := range recent(commits) {
		if c.Trial.GetLosses() > 0 {
			bad++
		} else if c.ShippedIn != "" {
			judged++
		}
	}
	return float64(bad) / float64(judged)
}

func recent(commits []*api.Commit) []*api.Commit { return commits[max(0, len(commits)-rateWindow):] }

// NeedsProbe reports whether a commit that joins the line now should have a probe.
func (l Line) NeedsProbe(badShare float64) bool {
	unproven := 0
	for _, e := range slices.Backward(l) {
		if e.isProven() {
			break
		}
		unproven++
	}
	return float64(unproven)*badShare >= hidingRisk
}

func (e *Entry) isProven() bool { return !e.Out && !e.Stopped && (e.Status == Passed || !e.Waits) }

// ProbeBase returns the entry on whose tree probes are built, or nil.
func (l Line) ProbeBase() *Entry {
	for _, e := range slices.Backward(l) {
		if e.isProven() {
			return e
		}
	}
	return nil
}

// HasSuspectInControl reports whether the first round of a probe's suspect was begun before an earlier one had been found.
func (l Line) HasSuspectInControl(e *Entry) bool {
	round := e.Trial.GetOpen()
	return e.Suspect() && e.Probed.Failing() && slices.ContainsFunc(l, func(other *Entry) bool {
		inControl := other.Seq < e.Seq && !slices.Contains(round.GetControl().GetTree().GetWithout(), other.Id)
		return other.Out && other.OnTrial && inControl && (round.GetOnHosts() || !other.OnHosts())
	})
}

// ProbeJob returns the job of the entry's probe, if that is wanted.
func (e *Entry) ProbeJob() (Job, bool) {
	if e == nil || !e.wantsProbe {
		return Job{}, false
	}
	return Job{Entry: e, IsProbe: true, Urgency: e.probeUrgency}, true
}

// planProbes says which probes are wanted, and which commits' own trees they stand in for.
func (w *walk) planProbes() {
	base := w.line.ProbeBase()
	if base == nil || !w.MayProbe || max(base.Seq, w.ShippedSeq) < w.Floor {
		return
	}
	var unproven []*Entry
	risk, lateFaultFound := 0.0, false
	for _, e := range w.line {
		if e.Seq <= base.Seq {
			e.probeStandsIn = e.NeedsProbe
			continue
		}
		if e.InOrder || e.OrderUnknown {
			return // A probe runs on canaries, so none may overtake this commit, or run it early.
		}
		judged := e.OnTrial || e.Trial.GetFreed() != nil || (w.Live(e.Commit) && !w.mayShowLate(e))
		inLine := !e.Out && !e.Stopped
		if e.NeedsProbe && inLine && !judged && !dependsOnAny(e, unproven) {
			mayBeLateFault := w.mayShowLate(e) && e.Seq > w.OutlastedUpTo && !lateFaultFound && (e.Fault == nil || e.Fault.Status == Barred)
			e.wantsProbe, e.probeUrgency = e.Probed.awaitsResult() && (mayBeLateFault || e.Seq > w.PassedBrieflyUpTo), Waiting
			e.probeStandsIn = e.Probed.awaitsResult() || e.Probed.Status == Passed || w.baseMayExplainProbe(e)
		}
		if e.wantsProbe {
			risk += w.BadShare
		}
		lateFaultFound = lateFaultFound || e.OnTrial && (e.failure.lateFailure() != nil || e.Trial.GetLongBakeMs() > 0)
		e.searchesLateFault = w.mayShowLate(e) && !lateFaultFound
		unproven, e.risk = append(unproven, e), risk
		if e.searchesLateFault && e.NeedsProbe && e.Seq == w.LateFaultUpTo && risk > 0 {
			risk += hopelessRisk // Later trees have that fault, and would take canaries from the search.
		}
	}
}

func (w *walk) readProbe(e *Entry) {
	if e.Probe != nil {
		e.Probed = w.ProbeEvidence(e.Commit, max(w.freedOnHostsMs, e.Trial.GetFreed().GetFleetMs()))
	}
}

// mayShowLate reports whether an entry is one of those that a rollout has failed late with, or is still failing with.
func (w *walk) mayShowLate(e *Entry) bool { return e.Waits && e.Seq <= w.LateFaultUpTo }

func dependsOnAny(e *Entry, others []*Entry) bool {
	return len(e.DependsOn) > 0 && len(needs(e, others)) > 0
}

// skipsOwnTree reports whether nobody needs the tree of an entry that is not the head.
func (e *Entry) skipsOwnTree(covered bool) bool {
	wanted := e.isMilestone() || (e.Seq%lineEvery == 0 && !covered) || len(e.returning) > 0
	return e.probeStandsIn && e.Status == Unbuilt && !wanted
}

// isMilestone reports whether an entry's tree goes before the probes. When a suspect is found, dozens of trees are to be built again at
// once, and a few of them do nearly all that the train needs.
func (e *Entry) isMilestone() bool { return e.Seq%milestoneEvery == 0 || e.inDoubt() }

// inDoubt reports whether an entry's probe has failed, and only its own tree can tell why.
func (e *Entry) inDoubt() bool { return e.Probed.Failing() && !e.probeStandsIn && e.Fault == nil }

// isProvenByProbes reports whether each commit that an entry's tree adds to one that does well has passed its probe.
func (e *Entry) isProvenByProbes() bool {
	for ; e != nil && !e.isProven() && !e.doesWell(); e = e.Parent {
		if e.Probed.Status != Passed || e.Failing() {
			return false
		}
	}
	return e != nil
}

// accusedByProbe reports whether an entry's probe makes it a suspect, and if so takes that for its failure.
func (w *walk) accusedByProbe(e *Entry, later []*api.Commit) bool {
	probe := e.Probed
	if !probe.Failing() || !w.MayProbe || w.Live(e.Commit) || w.hasGotPast(probe.Status, e, later) || w.othersMayExplainProbe(e) {
		return false
	}
	if probe.Status == BuildFailed {
		// A commit may need an earlier one in a way that git does not see. Where that has happened lately, the line must fail there too.
		if w.probesMislead() && !w.lineBreaksAt(e) {
			return false
		}
	} else if w.Outage {
		return false
	}
	if e.failure = probe; e.Status != Barred {
		e.Status = probe.Status
	}
	return true
}

// lineBreaksAt reports whether a tree at an entry's position has failed to build, and no earlier commit explains that. The result stands
// if commits have since been left out for what they do on hosts.
func (w *walk) lineBreaksAt(e *Entry) bool {
	if w.inherits(&Entry{Evidence: Evidence{Status: BuildFailed}, Waits: true}) {
		return false
	}
	return slices.ContainsFunc(e.Results, func(r *api.BuildResult) bool {
		mayExplain := func(id string) bool {
			return !slices.Contains(r.Without, id) && !w.hasBeenBuilt(w.Find(id))
		}
		mayBeNeeded := func(id string) bool { return !slices.Contains(e.Lacks, id) }
		failed := w.Evidence(e.Commit, r.Without, e.ClearedMs).Status == BuildFailed
		return failed && !slices.ContainsFunc(e.Lacks, mayExplain) && !slices.ContainsFunc(r.Without, mayBeNeeded)
	})
}

// hasBeenBuilt reports whether a commit's probe, or any tree with it, has been built.
func (w *walk) hasBeenBuilt(c *api.Commit) bool {
	hasIt := func(r *api.BuildResult) bool { return r.Build != "" && !slices.Contains(r.Without, c.GetId()) }
	return c.GetProbe().GetBuild() != "" || slices.ContainsFunc(w.Commits, func(later *api.Commit) bool {
		return later.Seq >= c.GetSeq() && slices.ContainsFunc(later.Results, hasIt)
	})
}

// treesWith returns what is known of the trees that have an entry's commit, and nothing earlier that its own tree lacks.
func (w *walk) treesWith(e *Entry, later []*api.Commit) (known []Evidence) {
	for _, c := range slices.Concat([]*api.Commit{e.Commit}, later) {
		for _, r := range c.Results {
			hasMore := func(id string) bool { return !slices.Contains(r.Without, id) && !w.isUndoneAt(id, c.Seq) }
			if r.Build != "" && !slices.Contains(r.Without, e.Id) && !slices.ContainsFunc(e.Lacks, hasMore) {
				known = append(known, w.Evidence(c, r.Without, e.ClearedMs))
			}
		}
	}
	return known
}

// hasGotPast reports whether a tree of the line with an entry's commit has passed the test that its probe has failed.
func (w *walk) hasGotPast(failure Status, e *Entry, later []*api.Commit) bool {
	return slices.ContainsFunc(w.treesWith(e, later), func(tree Evidence) bool { return failure == BuildFailed || tree.Status == Passed })
}

// othersMayExplainProbe reports whether a probe may have failed for its base, for a commit that it needed, or in an outage.
func (w *walk) othersMayExplainProbe(e *Entry) bool {
	for _, id := range e.Probe.With {
		if other := w.line.Entry(w.Find(id)); other == nil || other.Out || other.Probed.Status == e.Probed.Status {
			return true
		}
	}
	if w.baseMayExplainProbe(e) {
		return true
	}
	// In an outage every probe fails. So of a row of failures only the first counts, until it has lost a round.
	if len(w.line) == 0 {
		return false
	}
	before := w.line[len(w.line)-1]
	explained := before.Trial.GetHeld() != nil || e.Probed.Status == BuildFailed && before.Status >= Untried
	return before.Probed.Status == e.Probed.Status && !explained
}

// baseMayExplainProbe reports whether a probe has failed after its start, on a tree that has since been found to have a fault that shows late.
func (w *walk) baseMayExplainProbe(e *Entry) bool {
	base, failures := w.line.Entry(w.Find(e.Probe.GetBase())), e.Probed.Canaries.Failures
	if base == nil || !base.Waits || len(failures) == 0 || failures[0].FailedAtStart {
		return false
	}
	hadIt := func(id string) bool { return !slices.Contains(e.Probe.Without, id) }
	return base.Out || base.Failing() || base.Fault != nil || slices.ContainsFunc(base.Lacks, hadIt)
}

// probesMislead reports whether a recent commit has failed to build in its probe, and has been built all the same.
func (w *walk) probesMislead() bool {
	return slices.ContainsFunc(recent(w.Remembered), func(c *api.Commit) bool {
		built := c.ShippedIn != "" || slices.ContainsFunc(c.Results, func(r *api.BuildResult) bool { return r.Build != "" })
		return c.Probe.GetFailure() != "" && built && c.Trial.GetLosses() == 0
	})
}

// beginsALateFault reports whether the tip of a rollout that has failed is a suspect, and if so finds its failure. Its own build is barred,
// so it is a later tree that has shown the fault on canaries.
func (w *walk) beginsALateFault(e *Entry, later []*api.Commit) bool {
	if e.Status != Barred || e.Seq > w.LateFaultUpTo || w.Outage || e.Parent == nil || e.Parent.Status != Passed || !w.differsByItsOwn(e) {
		return false
	}
	for _, tree := range w.treesWith(e, later) {
		if tree.Status == Passed {
			return false
		} else if tree.lateFailure() != nil {
			e.failure = tree
			return true
		}
	}
	return false
}

// lateFailure returns a run that was given a long bake and has failed in it, or nil.
func (e Evidence) lateFailure() *api.CanaryRun {
	for _, run := range e.Canaries.Failures {
		if run.LongBakeMs > 0 && !run.FailedAtStart {
			return run
		}
	}
	return nil
}
