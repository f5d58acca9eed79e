package branch

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file tells the judge what a service's record holds, and copies its verdicts into the commits, where the API shows them.

// Line returns the service's line. It is derived anew after each change.
func (br *Branch) Line() judge.Line { return br.line }

// Agenda returns the jobs in the order in which builders, stores and canaries should serve them.
func (br *Branch) Agenda() []judge.Job { return br.agenda }

// Described returns what the judge has been told about the service.
func (br *Branch) Described() *judge.Branch { return br.described }

// window returns the commits after the stable release's position, and those from the last few of the service's own before it.
func (br *Branch) window() []*api.Commit {
	return br.Commits[startOfLast(br.Shipped(), kept.InLine):]
}

// overtaken reports whether a commit before the stable release's position has yet to ship, or to be taken out by a revert that has.
func (br *Branch) overtaken(c *api.Commit) bool {
	if c.Seq > br.ShippedSeq || c.ShippedIn != "" || c.Dropped || c.Ignored {
		return false
	}
	revert := br.CommitByID(c.RevertedBy)
	return revert == nil || revert.ShippedIn == "" && !Skipped(revert)
}

// deriveLine works out the line and the agenda from the service's record alone, and does not change the record.
func (br Editor) deriveLine() {
	br.deriveAwaited()
	br.usualBuildTime = br.timeBuilds()
	br.lateFault = br.findLateFault()
	br.described = br.describeBranch()
	review := judge.Judge(br.described)
	br.line, br.agenda = review.Line, review.Agenda
	br.deriveTurns()
	br.deriveReversals()
	br.markNeeded()
}

func (br *Branch) describeBranch() *judge.Branch {
	src := br.Spec.Source
	b := &judge.Branch{
		ShippedSeq: br.ShippedSeq, ThawedSeq: br.ThawedSeq, Floor: br.FloorSeq, Settings: br.nextDigest,
		MayHold: fleet.HoldsCommits(src), MayRevert: br.revertsCulprits(), RevertAfter: fleet.RevertAfter(src), ProposesIfOutrun: src.GetForge() != nil,
		HasCanaries: br.HasCanaries(), BuiltElsewhere: br.BuildsElsewhere(), Outage: br.Incident(api.Incident_KIND_PROGRAMS) != nil,
		Evidence: br.evidence, Find: br.CommitByID, Live: br.liveCommits(), NoCommitIsLive: br.hosts.Stable().GetCommit() == "",
		Before:   func(c *api.Commit) string { return br.Change(c).Before },
		IsBarred: func(build string) bool { return br.Barred(build) != nil },
	}
	first := lists.At(br.window(), 0).GetSeq()
	for _, c := range br.Commits {
		if c.Seq >= first && !c.Dropped && !c.Ignored || br.overtaken(c) {
			b.Commits = append(b.Commits, c)
		}
		if !c.Dropped && c.RevertedBy != "" {
			b.Reverted = append(b.Reverted, c)
		}
		if !c.Dropped && len(c.Reverts) > 0 {
			b.Reverts = append(b.Reverts, c)
		}
		if !c.Dropped && c.Ignored && len(c.DependsOn) > 0 {
			b.IgnoredDependants = append(b.IgnoredDependants, c)
		}
	}
	// After a rollback nothing older than the floor may ship, so the newest tree goes first however many wait.
	b.Slow, b.BuildTakes, b.Remembered = br.buildsAreSlow(), br.LeastBuildTime(), br.Commits
	b.MayHear = b.Slow && br.registry.Version() >= hearingsFrom
	if b.Crowded = b.Slow && b.ShippedSeq >= b.Floor && br.isCrowded(b.Commits); br.mayProbe() {
		b.Probe, b.Probing = br.probeEvidence, b.Crowded
	}
	b.Unproven = br.findUnproven(b)
	return b
}

// liveCommits returns the test for the commits that no train may leave out. One can be live without having shipped by a train: if an
// operator has shipped its build, or a force push has queued it again.
func (br *Branch) liveCommits() func(*api.Commit) bool {
	var rolling Contents
	if r := br.hosts.Running(); r != nil && r.StageIndex == 0 {
		rolling = br.ContentsOf(r.Release)
	}
	stable, shippedBefore := br.ContentsOf(br.hosts.Stable()), map[string]bool{}
	for c := stable.tip; c.GetDropped(); c = br.Commit(c.Seq - 1) {
		shippedBefore[c.Id] = shippedBefore[c.Id] || c.ShippedIn != "" && c.RevertedBy == ""
	}
	return func(c *api.Commit) bool {
		return c.ShippedIn != "" || rolling.Has(c) || stable.Has(c) || shippedBefore[c.Id]
	}
}

// HasCanaries reports whether any group of canaries is more than a borrowed host.
func (br *Branch) HasCanaries() bool {
	return slices.ContainsFunc(br.CanaryGroups, func(g *api.CanaryGroup) bool { return !g.Borrowed })
}

// markNeeded says which builds the train and the search are waiting for. Those are kept, or else made again.
func (br Editor) markNeeded() {
	br.needed = map[*judge.Entry]bool{}
	newest, newestInOrder := true, len(br.awaited) > 0
	for _, e := range slices.Backward(br.line) {
		if e.Urgency == judge.Blocking || newest && e.MayShip() || br.WorthRetrying(e) {
			br.needed[e] = true
		}
		newest = newest && !e.MayShip()
		if newestInOrder && e.MayShip() && br.Awaits(e) == nil {
			br.needed[e], newestInOrder = true, false
		}
		switch {
		case e.OnTrial && br.BuildsElsewhere() && !e.Fixed && e.Parent != nil:
			br.needed[e], br.needed[e.Parent] = true, true
		case e.Status == judge.Barred && e.Fault == nil && !e.Out:
			// It has failed in a rollout, so the train halves the commits before it.
			var gap []*judge.Entry
			for p := e.Parent; p != nil && p.Status == judge.Untried && p.Waits && p.Seq >= br.Floor(); p = p.Parent {
				gap = append(gap, p)
			}
			if len(gap) > 0 {
				br.needed[gap[len(gap)/2]] = true
			}
		}
	}
}

// showLine copies what has been derived into the commits, and announces each new culprit.
func (br Editor) showLine() {
	for _, e := range br.line {
		c := e.Commit
		if !slices.Equal(c.Without, e.Lacks) {
			spared := c.SparedRebuilds + 1
			c.Without = e.Lacks
			if br.requeue(c); br.described.Slow {
				c.SparedRebuilds = spared // Its former tree may now be a hedge, or its hedge its own tree.
			}
		}
		failures := e.BuildFailures
		latest := cmp.Or(e.Settled, lists.At(failures, len(failures)-1))
		if c.Build, c.BuildFailure = latest.GetBuild(), ""; e.FailsToBuildClearly() {
			c.BuildFailure = latest.GetFailure()
		}
		c.Builder, c.BuildTookMs, c.Built = latest.GetBuilder(), latest.GetTookMs(), latest.GetEnded()
		c.FailedOn, c.FirstFailure, c.FirstFailed = nil, lists.At(failures, 0).GetFailure(), lists.At(failures, 0).GetEnded()
		for _, failure := range failures {
			c.FailedOn = append(c.FailedOn, failure.Builder)
		}
		c.Canary, c.Hold = br.runToShow(e), e.Hold

		named := c.CulpritBecause != ""
		c.CulpritBecause, c.CulpritProvedBy = br.accusation(e)
		if c.OtherCandidates = nil; c.CulpritBecause != "" && e.Status != judge.BuildFailed && len(e.Skips) > 0 {
			c.OtherCandidates = e.Skips[max(0, len(e.Skips)-maxNamedCommits):]
			c.CulpritBecause += fmt.Sprintf(". The fault may instead have begun in a commit that has no build: %s", fleet.ShortIDs(c.OtherCandidates))
		}
		if c.CulpritBecause != "" && !named {
			br.Announce(fmt.Sprintf("%s-blamed-%d", fleet.Short(c.Id), br.ChangedIndex), &api.Notice{Type: "commit.blamed", Commit: c.Id})
		}
	}
}

// runToShow returns the latest run that was about an entry, or nil. A run of the stable release is about the hosts.
func (br *Branch) runToShow(e *judge.Entry) *api.CanaryRun {
	if e.Trial != nil {
		for _, run := range br.CurrentCanaryRuns() {
			if run.Trial == e.Id && !run.Control {
				return run
			}
		}
	}
	switch {
	case e.Canaries.Running != nil:
		return e.Canaries.Running
	case e.Out && e.Canary.GetTrial() == e.Id:
		return e.Canary // Its rounds are on other builds than its own.
	case e.Canaries.Last.GetCommit() != "":
		return e.Canaries.Last
	}
	for _, run := range slices.Backward(br.runsOf[buildOf(e.Commit)]) {
		if run.Commit != "" && !run.Control {
			return run
		}
	}
	return nil
}

// accusation says why an entry is a culprit, and where it has lost its rounds. Both are empty if it is none. A commit that has not
// lost to new builds on two hosts is at most the likely culprit.
func (br *Branch) accusation(e *judge.Entry) (because string, provedBy []string) {
	switch t := e.Trial; {
	case e.HeldByWaves() && len(t.LostOn) == 0 && t.PassedInARow == 0:
		return "it is the likely culprit: the branch without it succeeded, and " + t.LastLost.Suspect.Failure, nil
	case e.Named && !t.OnHosts:
		return "it broke the build: it " + fleet.Losses(t), t.LostOn
	case e.Named && len(t.LostOn) < 2:
		return fmt.Sprintf("it is the likely culprit, though only one canary could try it: it %s: %s", fleet.Losses(t), t.LastLost.Suspect.Failure), nil
	case e.Named && t.LastLost.Builder == "":
		return fmt.Sprintf("it is the likely culprit, though neither side was built anew: it %s: %s", fleet.Losses(t), t.LastLost.Suspect.Failure), nil
	case e.Named:
		return fmt.Sprintf("it %s: %s", fleet.Losses(t), t.LastLost.Suspect.Failure), t.LostOn
	case len(e.BuildFailures) > 0 && br.BuildsElsewhere() && e.CulpritBecause == "" && br.described.Live(e.Commit):
		// The failure came late. A later build has the commit, and its rollout decides.
	case len(e.BuildFailures) > 0 && br.BuildsElsewhere() && (e.Fault == nil || e.Fault.Status != judge.BuildFailed):
		return e.BuildFailures[0].Builder + " reported that its build failed", nil
	case e.Status != judge.Barred || e.Parent == nil || e.Out && e.HoldOrder == nil:
	case br.Incident(api.Incident_KIND_PROGRAMS) != nil && e.CulpritBecause == "":
	case e.Shipped != nil && e.Shipped.FleetMs < e.Bar.Made.FleetMs: // The bar is about a later commit with its bytes.
	case br.hasMoreThanItsParent(e) || br.hasLessThanItsParent(e):
	case br.parentOutdid(e.Parent, e.Bar):
		return fmt.Sprintf("it is the likely culprit: its parent %s succeeded, and %s", fleet.Short(e.Parent.Id), e.Bar.Reason), nil
	}
	return "", nil
}

// hasMoreThanItsParent reports whether an entry's tree adds a commit besides its own: one that returns in it, or that was reverted later.
func (br *Branch) hasMoreThanItsParent(e *judge.Entry) bool {
	for _, id := range e.Parent.Lacks {
		revert := br.CommitByID(br.CommitByID(id).GetRevertedBy())
		if undone := revert != nil && revert.Seq <= e.Seq; !undone && !slices.Contains(e.Lacks, id) {
			return true
		}
	}
	for seq := e.Parent.Seq + 1; seq < e.Seq; seq++ {
		if c := br.Commit(seq); c != nil && !c.Dropped && !c.Ignored && !slices.Contains(e.Lacks, c.Id) {
			return true
		}
	}
	return false
}

// hasLessThanItsParent reports whether an entry's tree lacks a commit that its parent's has. That commit may be the fix for an earlier one.
func (br *Branch) hasLessThanItsParent(e *judge.Entry) bool {
	return slices.ContainsFunc(e.Lacks, func(id string) bool {
		return br.CommitByID(id).GetSeq() <= e.Parent.Seq && !slices.Contains(e.Parent.Lacks, id)
	})
}

// parentOutdid reports whether an entry has succeeded in the stage, and under the settings, in which a verdict barred its child.
func (br *Branch) parentOutdid(parent *judge.Entry, bar *api.Bar) bool {
	if bar.Cause != api.Cause_CAUSE_VERDICT || bar.Inherited || parent.Failing() ||
		slices.ContainsFunc(br.Incidents, func(i *api.Incident) bool {
			return i.Kind == api.Incident_KIND_PROGRAMS && covers(i, bar.Made.FleetMs, bar.Made.FleetMs)
		}) {
		return false
	}
	return slices.ContainsFunc(br.Rollouts, func(r *api.Rollout) bool {
		return r.Release.Build == parent.Settled.GetBuild() && r.StageIndex == bar.Stage &&
			r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED && SettingsDigest(r.Release.Run) == bar.Settings
	})
}
