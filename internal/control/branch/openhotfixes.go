package branch

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file keeps a hotfix open until it has been merged and shipped, has failed, or is named by an order. An order about something else
// may take it off the hosts, but does not end it.

// OpenHotfixes returns those whose change every new build must have. The active one is first.
func (br *Branch) OpenHotfixes() (open []*api.Hotfix) {
	active := br.ActiveHotfix()
	if active != nil {
		open = append(open, active)
	}
	for _, h := range br.Hotfixes {
		if h.Displaced != "" && h.EndedBy == "" && h != active {
			open = append(open, h)
		}
	}
	return open
}

// HasHotfix reports whether a release is a hotfix's own, or is built from a tree with its change.
func (br *Branch) HasHotfix(r *api.Release, h *api.Hotfix) bool {
	part := br.BranchPartOf(r)
	return br.HotfixIn(r) == h || part != nil && br.carries(br.asCommit(part.Commit, part.Without), h)
}

// asCommit describes a tree as a commit that leaves some others out. It returns nil if the tree's commit is unknown.
func (br *Branch) asCommit(id string, without []string) *api.Commit {
	if c := br.CommitByID(id); c != nil {
		return &api.Commit{Id: id, Seq: c.Seq, Without: without}
	}
	return nil
}

// HotfixesOnHosts returns the hotfixes that the first stage has or is getting, unless an order has ended them.
func (br *Branch) HotfixesOnHosts() []*api.Hotfix {
	return slices.DeleteFunc(slices.Clone(br.Hotfixes), func(h *api.Hotfix) bool {
		return h.EndedBy != "" || h != br.ActiveHotfix() && !br.HasHotfix(br.hosts.Stable(), h)
	})
}

// KeepOpen follows a rollback that is not about a hotfix. It is given those that hosts had before.
func (br Editor) KeepOpen(had []*api.Hotfix, why string) {
	for _, h := range had {
		if !slices.Contains(br.HotfixesOnHosts(), h) {
			h.Displaced = fleet.Line(why, fleet.MaxTroubleBytes)
		}
	}
}

// CloseHotfixesIn follows a success. A hotfix that hosts had lost is back if the release has its change, or is a later hotfix of its ref.
func (br Editor) CloseHotfixesIn(r *api.Release) {
	for _, h := range br.Hotfixes {
		if later := br.HotfixIn(r); h.Displaced != "" && (br.HasHotfix(r, h) || later.GetRef() == h.Ref && later.Ordered.FleetMs >= h.Ordered.FleetMs) {
			h.Displaced = ""
		}
	}
}

func (br *Branch) firstUnmerged(hotfixes []*api.Hotfix) *api.Hotfix {
	return lists.At(hotfixes, slices.IndexFunc(hotfixes, func(h *api.Hotfix) bool { return !br.isMerged(h) }))
}

// stoppedHotfixes returns those that have been rolled back, while the service awaits the thaw that follows. Their carriers have the same fault.
func (br *Branch) stoppedHotfixes() []*api.Hotfix {
	if !br.FloorAwaitsThaw() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(br.Hotfixes), func(h *api.Hotfix) bool {
		r := br.hosts.Rollout(h.Rollout)
		return !hasStarted(h) || r == nil || !br.wasStopped(r)
	})
}

// StillMatters reports whether the record of a hotfix is needed. A rollback may return to its release, and it is then active again.
func (br *Branch) StillMatters(h *api.Hotfix) bool {
	releases := append(br.hosts.KeptReleases(), br.hosts.Running().GetRelease())
	return slices.ContainsFunc(releases, func(r *api.Release) bool { return br.HotfixIn(r) == h }) ||
		slices.Contains(br.OpenHotfixes(), h) || slices.Contains(br.stoppedHotfixes(), h)
}

// HotfixLackedByJob returns an open hotfix that canaries would lose by running a job's builds, or nil. They serve clients as other hosts do.
// The one exception is the search for a bad commit once the branch has the change: no tree with the change could ship without that.
func (br *Branch) HotfixLackedByJob(job judge.Job) *api.Hotfix {
	lackedBy := func(tree *api.Tree) *api.Hotfix {
		return br.hotfixLackedBy(br.asCommit(tree.GetCommit(), tree.GetWithout()))
	}
	switch c := job.Commit; {
	case len(br.OpenHotfixes()) == 0 || br.firstUnmerged(br.OpenHotfixes()) == nil && br.faultKeepsMergeBack():
		return nil
	case job.Round != nil:
		return cmp.Or(lackedBy(job.Round.Suspect.GetTree()), lackedBy(job.Round.Control.GetTree()))
	case job.IsProbe && c.Probe != nil:
		return lackedBy(br.treeOn(c, c.ProbeWith, c.ProbeBaseSeq, c.Probe.Without))
	}
	return lackedBy(&api.Tree{Commit: job.Id, Without: job.Lacks})
}

// checkRunKeepsHotfixes is that rule for a run on canaries. One without a commit is of the stable release.
func (br *Branch) checkRunKeepsHotfixes(run *api.CanaryRun) error {
	c := br.CommitByID(run.Commit)
	if c == nil || len(br.Hotfixes) == 0 {
		return nil
	}
	e := cmp.Or(br.line.Entry(c), &judge.Entry{Commit: c, Lacks: c.Without})
	if h := br.HotfixLackedByJob(judge.Job{Entry: e, Round: br.OpenRound(run), IsProbe: run.Probe}); h != nil {
		return rejection.Conflictf("commit %s lacks the hotfix %s", fleet.Short(c.Id), h.Ref)
	}
	return nil
}

// faultKeepsMergeBack reports whether a waiting commit is a suspect, or fails although it has every open hotfix.
func (br *Branch) faultKeepsMergeBack() bool {
	isSuspect := func(e *judge.Entry) bool { return e.Waits && e.Suspect() && !e.Fixed }
	failsWithChange := func(e *judge.Entry) bool { return e.Waits && e.Failing() && br.hotfixLackedBy(e.Commit) == nil }
	return slices.ContainsFunc(br.line, isSuspect) || slices.ContainsFunc(br.line, failsWithChange)
}

// CancelRoundsWithoutHotfix follows the start of one. No other command may do this, since the permits for those runs must have run out.
func (br Editor) CancelRoundsWithoutHotfix() {
	for _, round := range slices.Clone(br.CanaryRounds) {
		for _, side := range round.Sides {
			if err := br.checkRunKeepsHotfixes(side.Run); err != nil {
				br.cancelRound(round, err.Error())
				break
			}
		}
	}
}
