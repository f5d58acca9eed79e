package judge

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// When builds are slow and commits many, each fault hides the next. So on such a branch each commit has a probe: it is built and run on
// the stable release, alone or with a few others. Probes do not depend on each other, so any number of faults show at once.
//
// A probe that fails makes a suspect, and no more than that: it may have failed by accident, or for lack of an earlier commit. The
// suspect's round is made in its place on the branch, at once, and only that can have it held. See journal/planner.md.

// searchedBesideProbes is how many trees a search takes at once while builders also have probes to make.
const searchedBesideProbes = 15

// searchedAfterARollout replaces that for a fault which has failed a rollout. It has passed its probe, and no train leaves until it is found.
const searchedAfterARollout = 63

// probeMembers returns the ids of the commits that a commit's probe adds to its base.
func probeMembers(c *api.Commit) []string { return append(slices.Clip(c.ProbeWith), c.Id) }

// accusedByProbes returns, by id, the commits that failed probes point at, each with that failure.
func (b *Branch) accusedByProbes() map[string]Evidence {
	accused := map[string]Evidence{}
	for _, c := range b.Commits {
		if b.Probe == nil || c.Probe == nil || b.Live(c) {
			continue
		}
		probe, stands := b.Probe(c)
		// A commit that it needs may have had a probe of its own. Those that only share this one are accused together.
		explains := func(id string) bool {
			_, isAccused := accused[id]
			member := b.Find(id)
			return member.GetProbe() != nil && (isAccused || member.Trial.GetHeld() != nil)
		}
		if !stands || !probe.Failing() || probe.Status == Failed && b.Outage || slices.ContainsFunc(c.ProbeWith, explains) {
			continue
		}
		for _, id := range probeMembers(c) {
			member := b.Find(id)
			if member != nil && listed(b.Unproven.before(probe.Status), member) && probe.FirstFailure().FleetMs > member.Trial.GetFreed().GetFleetMs() {
				accused[id] = probe
			}
		}
	}
	return accused
}

// suspectByProbe reports whether a failed probe makes a suspect of an entry, and if so takes that failure for its own.
func (w *walk) suspectByProbe(e *Entry) bool {
	failure, isAccused := w.accused[e.Id]
	if !isAccused || e.Parent == nil || e.Seq < w.tip {
		return false
	}
	// If git cannot make its tree, it needs a commit that is left out, and can have no round. A try at that tree shows which.
	side := e.Trial.GetLast().GetSuspect()
	conflicted := side.GetResult() == api.CanaryRun_RESULT_CANCELLED && side.Build == "" && slices.Equal(side.Tree.Without, e.Lacks)
	if e.Status == Unbuilt && (conflicted || e.mayConflict()) {
		return false
	}
	e.failure = failure
	return true
}

// mayConflict reports whether an entry's tree lacks a commit without which git could not make its probe.
func (e *Entry) mayConflict() bool {
	return slices.ContainsFunc(e.ProbeNeeds, func(id string) bool { return slices.Contains(e.Lacks, id) })
}

// readProbes says which commits may have a probe, and which probes are awaited. None overtakes a commit that no tree may lack.
func (w *walk) readProbes() {
	if w.Probe == nil || w.ShippedSeq < w.Floor {
		return
	}
	for _, e := range w.line {
		// A suspicion that rests on a tree of the line ends if an earlier commit is left out, so a suspect's probe goes on.
		mayHaveProbe := !e.Out && !e.OnTrial || e.Out && e.Suspect()
		switch {
		case !e.Waits:
		case e.InOrder || e.MayHaveLiveChange || e.Stopped || e.Seq > w.ShippedSeq+MaxProbeReach:
			return
		case e.Probe != nil:
			w.readProbe(e)
		case mayHaveProbe && e.AwaitsRevert == "" && len(EarlierReverted(e.Commit)) == 0 && listed(w.Unproven.ByRun, e.Commit):
			e.NeedsProbe = !slices.ContainsFunc(w.ProbeNeeds(e.Commit), w.mustStayOutOfProbes)
			e.probePending = e.NeedsProbe
		}
	}
}

// MaxProbeReach is the most commits that a builder takes out for a probe.
const MaxProbeReach = 400

func (w *walk) readProbe(e *Entry) {
	var stands bool
	e.Probed, stands = w.Probe(e.Commit)
	isUnproven := func(id string) bool { return w.Find(id) != nil && listed(w.Unproven.ByRun, w.Find(id)) }
	members := probeMembers(e.Commit)
	e.probeAwaited = stands && e.Probed.awaitsResult() && slices.ContainsFunc(members, isUnproven) && !slices.ContainsFunc(members, w.mustStayOutOfProbes)
	for _, id := range members {
		if member := w.line.Entry(w.Find(id)); member != nil && member.Probe == nil || member == e {
			member.NeedsProbe, member.probePending = false, e.probeAwaited
		}
	}
}

// mustStayOutOfProbes reports whether a commit is left out of the line, or is the revert of one that is.
func (w *walk) mustStayOutOfProbes(id string) bool {
	c := w.Find(id)
	e := w.line.Entry(c)
	return c == nil || !w.Live(c) && !c.Ignored && (e == nil || e.Out || e.OnTrial || len(EarlierReverted(e.Commit)) > 0)
}

// ProbeNeeds returns the ids of the commits after the stable release that a commit's probe must have too, because git or a trailer says so.
func (b *Branch) ProbeNeeds(c *api.Commit) []string {
	if len(c.ProbeNeeds)+len(c.DependsOn) == 0 {
		return nil
	}
	needing, needs := []*api.Commit{c}, []string(nil)
	for _, other := range slices.Backward(b.Commits) {
		isNeeded := func(by *api.Commit) bool { return slices.Contains(by.ProbeNeeds, other.Id) || b.DependsOn(by, other) }
		if other.Seq < c.Seq && other.ShippedIn == "" && slices.ContainsFunc(needing, isNeeded) {
			needing, needs = append(needing, other), append(needs, other.Id)
		}
	}
	return needs
}

// ProbeJob returns the job of the entry's probe, if that has been built and its run is awaited.
func (e *Entry) ProbeJob() (Job, bool) {
	if e == nil || !e.probeAwaited {
		return Job{}, false
	}
	return Job{Entry: e, IsProbe: true, Urgency: Waiting}, true
}

// NewProbe returns the job of a probe that has the commits from a seq up to the entry's, if the entry needs one.
func (e *Entry) NewProbe(from uint64) (Job, bool) {
	if e == nil || !e.NeedsProbe || from > e.Seq {
		return Job{}, false
	}
	return Job{Entry: e, IsProbe: true, ProbeFrom: from, Urgency: Waiting}, true
}

// worthSearching returns the entries whose trees are to be tried now, to find where a failing entry's fault began.
func (w *walk) worthSearching(e *Entry) []*Entry {
	untested := e.suspicion()
	if !w.Probing {
		return untested
	}
	switch unproven := w.Unproven.in(e); {
	case e.Status == Conflicting: // Git finds a conflict at once, so there is nothing to gain by building side by side.
		untested = slices.DeleteFunc(untested, func(other *Entry) bool { return other != e.Parent })
	case len(unproven) > 0:
		untested = slices.DeleteFunc(untested, func(other *Entry) bool { return other.probePending || !listed(unproven, other.Commit) })
	case w.mayBeAnAccident(e):
		return nil
	}
	if e.Status == Barred {
		return untested[:min(len(untested), searchedAfterARollout)]
	}
	return untested[:min(len(untested), searchedBesideProbes)]
}
