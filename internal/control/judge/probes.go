package judge

import "slices"

// When builds are slow and commits many, each fault hides the next, and there are too few builders to search all the trees behind it
// again. So on such a branch each commit has a probe: it is built and run once, alone on the stable release.
//
// A probe may fail only because its commit needs an earlier one. So it accuses nobody and clears nobody. It says which two trees of the
// line to try first, and the usual rules judge those. See journal/thirty-minutes.md.

const (
	// maxLeads is how many failed probes are followed up at once, the oldest first.
	maxLeads = 4
	// searchedBesideProbes is how many trees a bisection takes at once while probes may yet give the answer.
	searchedBesideProbes = 7
)

// readProbes says which commits are to have a probe, and what each has shown. None overtakes a commit that no tree may lack.
func (w *walk) readProbes() {
	if w.Probe == nil || w.ShippedSeq < w.Floor {
		return
	}
	for _, e := range w.line {
		switch {
		case !e.Waits:
		case e.InOrder || e.MayHaveLiveChange || e.Stopped:
			return
		case e.Out || e.OnTrial || e.AwaitsRevert != "" || e.Trial.GetFreed() != nil || w.Live(e.Commit) || len(e.DependsOn)+len(e.Reverts) > 0:
		default:
			e.Probed, e.HasProbe = w.Probe(e.Commit)
		}
	}
}

// ProbeJob returns the job of the entry's probe, if its result is awaited.
func (e *Entry) ProbeJob() (Job, bool) {
	if e == nil || !e.HasProbe || !e.Probed.awaitsResult() || e.Status == Passed || e.Urgency >= Spare {
		return Job{}, false
	}
	return Job{Entry: e, IsProbe: true, Urgency: Waiting}, true
}

// ProbeStandsIn reports whether the job is a tree that need not be begun, unless it is the head.
func (j Job) ProbeStandsIn() bool {
	return j.HasProbe && j.isTree() && j.Status == Unbuilt && j.Urgency != Blocking && len(j.returning) == 0 && (j.Fault == nil || !j.Fault.OnTrial)
}

// followLeads puts first the trees that would show whether failed probes are right. It returns their jobs.
func (l Line) followLeads() (jobs []Job) {
	leads := 0
	for _, e := range l {
		isOpen := func(tree *Entry) bool {
			return tree.Status == Unbuilt || e.Probed.Status == Failed && tree.awaitsResult()
		}
		if leads == maxLeads || !e.Probed.Failing() || e.Parent == nil || e.Urgency >= Spare || !isOpen(e) && !(e.Failing() && isOpen(e.Parent)) {
			continue
		}
		leads, e.isLead = leads+1, true
		for _, tree := range []*Entry{e, e.Parent} {
			if isOpen(tree) && tree.Urgency != Blocking && !tree.Stopped {
				tree.Urgency = Blocking
				jobs = append(jobs, tree.Job())
			}
		}
	}
	return jobs
}

// worthSearching returns those entries of a failing one's suspicion that are to be tried now.
func (e *Entry) worthSearching() []*Entry {
	untested := e.suspicion()
	switch {
	case e.isLead || slices.ContainsFunc(untested, func(other *Entry) bool { return other.isLead }):
		return nil
	case slices.ContainsFunc(untested, func(other *Entry) bool { _, awaited := other.ProbeJob(); return awaited }):
		return untested[:min(len(untested), searchedBesideProbes)]
	}
	return untested
}
