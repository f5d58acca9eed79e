package branch

import (
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// A hotfix is a ref that builders build on top of what hosts run. It is pending until its rollout starts, and active for as long as hosts
// have its release, unless an order ends it. It is open while it is active, and also once hosts have lost it through no fault of its own.
// No commit departs while one is pending, and none reaches a host without the change of an open one. Builders find the commits that bring
// that change to the branch, which are its carriers. Package track has the orders and the rollout.

// maxCarriers bounds what a builder may report.
const maxCarriers = 100

// PendingHotfix returns the hotfix that has yet to fail or to start its rollout, or nil.
func (br *Branch) PendingHotfix() *api.Hotfix {
	if h := lists.At(br.Hotfixes, len(br.Hotfixes)-1); h.GetRollout() == "" && h.GetFailure() == "" {
		return h
	}
	return nil
}

// HotfixIn returns the hotfix that a release was made of, or nil.
func (br *Branch) HotfixIn(r *api.Release) *api.Hotfix {
	for _, h := range slices.Backward(br.Hotfixes) {
		if hasStarted(h) && h.Commit == r.GetHotfixCommit() && h.Build == r.GetBuild() {
			return h
		}
	}
	return nil
}

// hasStarted is false of an order that only repeats an earlier hotfix.
func hasStarted(h *api.Hotfix) bool { return h.Rollout != "" && h.Build != "" }

// HotfixBuiltInto returns the hotfix that a new release is of, because it has that one's build, or nil. If a commit has given the same
// bytes, the release is that commit's, unless it would then end the wait for an open hotfix.
func (br *Branch) HotfixBuiltInto(r *api.Release) *api.Hotfix {
	for _, h := range slices.Backward(br.Hotfixes) {
		if hasStarted(h) && h.Build == r.Build && (r.Commit == "" || slices.Contains(br.OpenHotfixes(), h) && !br.HasHotfix(r, h)) {
			return h
		}
	}
	return nil
}

// ActiveHotfix returns the one that the first stage is getting, or else has, unless an order has ended it. It returns nil if there is none.
func (br *Branch) ActiveHotfix() *api.Hotfix {
	if len(br.Hotfixes) == 0 {
		return nil
	}
	if r := br.hosts.Running(); r.GetStageIndex() == 0 {
		if h := br.HotfixIn(r.GetRelease()); h != nil && h.EndedBy == "" {
			return h
		}
	}
	if h := br.HotfixIn(br.hosts.Stable()); h.GetEndedBy() == "" {
		return h
	}
	return nil
}

// BranchPartOf returns a release that has the commits of the branch that another has, and nothing else. It is nil if those are unknown.
func (br *Branch) BranchPartOf(r *api.Release) *api.Release {
	if h := br.HotfixIn(r); h != nil {
		return &api.Release{Commit: h.Live, Without: h.Without}
	} else if r.GetCommit() != "" {
		return r
	} else if tip := br.ContentsOf(r).tip; tip != nil {
		return &api.Release{Commit: tip.Id}
	}
	return nil
}

// isMerged reports whether the branch has a hotfix's carriers, and has reverted none.
func (br *Branch) isMerged(h *api.Hotfix) bool {
	return len(h.Carriers) > 0 && !slices.ContainsFunc(h.Carriers, func(id string) bool {
		c := br.CommitByID(id)
		return c == nil || c.Dropped || c.RevertedBy != ""
	})
}

// carries reports whether a commit's tree has a hotfix's change. The commit may be nil.
func (br *Branch) carries(c *api.Commit, h *api.Hotfix) bool {
	return c != nil && br.isMerged(h) && !slices.ContainsFunc(h.Carriers, func(id string) bool {
		return br.CommitByID(id).Seq > c.Seq || slices.Contains(c.Without, id)
	})
}

// losesHotfix reports whether to ship a commit's tree would undo a hotfix, or get in the way of one.
func (br *Branch) losesHotfix(c *api.Commit) bool {
	return br.PendingHotfix() != nil || br.hotfixLackedBy(c) != nil
}

// hotfixLackedBy returns an open hotfix whose change a commit's tree lacks, or nil. The commit may be nil.
func (br *Branch) hotfixLackedBy(c *api.Commit) *api.Hotfix {
	open := br.OpenHotfixes()
	return lists.At(open, slices.IndexFunc(open, func(h *api.Hotfix) bool { return !br.carries(c, h) }))
}

// CheckKeepsHotfix refuses a release that could take a hotfix from any host, even for a while.
func (br *Branch) CheckKeepsHotfix(r *api.Release) error {
	const remedy = "if that is meant, add --replace-hotfix"
	if pending := br.PendingHotfix(); pending != nil {
		return rejection.Conflictf("the hotfix %s of %s has yet to ship, and this would call it off: "+remedy, pending.Ref, br.Name())
	}
	running := br.hosts.Running()
	for _, h := range br.OpenHotfixes() {
		switch {
		case running.GetId() == h.Rollout && (len(running.Waves) > 0 || r.Build != h.Build):
			return rejection.Conflictf("rollout %[1]s is giving hosts the hotfix %[2]s, and this would take it away again: wait with `fleetwave watch %[1]s` or, "+remedy,
				running.Id, h.Ref)
		case br.HasHotfix(r, h):
		case h.Displaced != "":
			return rejection.Conflictf("the hotfix %s of %s is still wanted, and this build is not known to have its change: "+remedy, h.Ref, br.Name())
		default:
			return rejection.Conflictf("hosts run the hotfix %s of %s, and this build is not known to have its change: "+remedy, h.Ref, br.Name())
		}
	}
	return nil
}

// WaitForHotfix says what a hotfix makes every commit wait for, or is empty.
func (br *Branch) WaitForHotfix() string {
	if h := br.PendingHotfix(); h != nil {
		return fmt.Sprintf("the hotfix %s to be built and shipped", h.Ref)
	} else if h = br.firstUnmerged(br.OpenHotfixes()); h != nil {
		return fmt.Sprintf("the hotfix %s to be merged, or for `fleetwave hotfix %s --end`", h.Ref, br.Name())
	}
	return ""
}

// HotfixForBuilders returns a copy of the hotfix that builders are to build or else to look for on the branch, or nil.
func (br *Branch) HotfixForBuilders() *api.Hotfix {
	if h := br.PendingHotfix(); h != nil && h.Build == "" {
		return fleet.ShallowCopy(h)
	}
	h := br.firstUnmerged(append(br.OpenHotfixes(), br.stoppedHotfixes()...))
	if h == nil {
		return nil
	}
	h = fleet.ShallowCopy(h)
	for _, id := range h.Carriers {
		if revert := br.CommitByID(br.CommitByID(id).GetRevertedBy()); revert.GetSeq() > br.CommitByID(h.SearchAfter).GetSeq() {
			h.SearchAfter = revert.Id
		}
	}
	return h
}

// DescribeHotfixes says how the open hotfixes stand, and the newest one if that is pending or has just failed.
func (br *Branch) DescribeHotfixes() (all []*api.HotfixStatus) {
	add := func(h *api.Hotfix, holds bool, state string) {
		all = append(all, &api.HotfixStatus{Id: h.Id, Ref: h.Ref, Holds: holds, Description: fmt.Sprintf("%s%s, by %s%s: %s%s",
			h.Ref, fleet.Suffix(" at commit ", fleet.Short(h.Commit)), h.By, fleet.Suffix(", because ", h.Reason), state, fleet.Suffix("; it lacks ", h.Lacks))})
	}
	for _, h := range br.OpenHotfixes() {
		state := "no commit ships until the branch has its change"
		if br.isMerged(h) {
			state = "the branch has its change, and the next build with commit " + fleet.Short(h.Carriers[len(h.Carriers)-1]) + " replaces it"
		}
		if h != br.ActiveHotfix() {
			state = "hosts have lost it, since " + h.Displaced + "; " + state
		}
		add(h, true, state)
	}
	newest, latest := lists.At(br.Hotfixes, len(br.Hotfixes)-1), br.hosts.Latest()
	switch {
	case newest == nil:
	case newest == br.PendingHotfix() && newest.Build == "":
		add(newest, true, "builders have yet to build it")
	case newest == br.PendingHotfix() && br.hosts.Running() != nil:
		add(newest, true, fmt.Sprintf("it is built, and waits for rollout %[1]s to end, or for `fleetwave abort %[1]s`", latest.Id))
	case newest == br.PendingHotfix():
		add(newest, true, "it is built, and about to start")
	case newest.EndedBy != "":
	case newest.Failure != "" && (br.ActiveHotfix() != nil || newest.Ordered.FleetMs >= latest.GetAccepted().GetFleetMs()):
		add(newest, false, "it has not shipped: "+fleet.Line(newest.Failure, fleet.MaxTroubleBytes))
	case latest.GetEnding().GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK && newest.Rollout == latest.Id:
		add(newest, false, "it was rolled back: "+fleet.Line(latest.Ending.Reason, fleet.MaxTroubleBytes))
	}
	return all
}

// reportHotfix takes a builder's report. The first to name the ref's commit settles that, so that any other builder builds the same.
func (br Editor) reportHotfix(report *api.HotfixReport) error {
	h := lists.At(br.Hotfixes, slices.IndexFunc(br.Hotfixes, func(h *api.Hotfix) bool { return h.Id == report.Hotfix }))
	unknown := func(id string) bool { return br.CommitByID(id) == nil }
	switch {
	case h == nil:
		return rejection.NotFoundf("%s has no hotfix %s", br.Name(), report.Hotfix)
	case len(report.Carriers) > maxCarriers || slices.ContainsFunc(report.Carriers, unknown):
		return rejection.Invalidf("a hotfix may be merged in up to %d commits, which must have been reported", maxCarriers)
	case len(report.Carriers) > 0 && br.isMerged(h): // Another builder was first.
	case len(report.Carriers) > 0:
		if h.Carriers = report.Carriers; br.isMerged(h) {
			br.registry.Record(orders.ByTrain, "found the hotfix %s of %s merged in commit %s", h.Ref, br.Name(), fleet.Short(h.Carriers[len(h.Carriers)-1]))
		}
	case h != br.PendingHotfix() || h.Build != "":
		return rejection.Conflictf("the hotfix %s of %s needs no build any more", h.Ref, br.Name())
	case report.Failure != "":
		h.Failure = fleet.Clip(report.Failure, rejection.MaxSentenceBytes)
	case report.Commit == "" || max(len(report.Commit), len(report.From)) > 64 || h.Commit != "" && h.Commit != report.Commit:
		return rejection.Conflictf("the hotfix %s of %s is not of commit %s", h.Ref, br.Name(), fleet.Short(report.Commit))
	case h.Commit == "":
		br.resolveHotfix(h, report)
	case report.Build != "" && br.Build(report.Build) == nil:
		return rejection.NotFoundf("build %s has not been registered", fleet.Short(report.Build))
	default:
		h.Build = report.Build
	}
	return nil
}

// resolveHotfix takes the commit that a pending hotfix's ref points to. It changes nothing for hosts.
func (br Editor) resolveHotfix(h *api.Hotfix, report *api.HotfixReport) {
	h.Commit, h.From = report.Commit, report.From
	if same := br.hotfixWithCommit(h.Commit); same != nil {
		h.Rollout, same.EndedBy = same.Rollout, ""
		return
	}
	var rebase string
	if h.OnTopOf != "" {
		rebase = fmt.Sprintf("run `git fetch origin '+refs/fleetwave/*:refs/fleetwave/*'` and `git rebase --onto %s %s %s`, and push it",
			fleet.Short(h.OnTopOf), fleet.Short(report.Base), h.Ref)
	} else if h.Live != "" {
		rebase = fmt.Sprintf("run `git rebase --onto %s %s %s`, and push it", fleet.Short(h.Live), fleet.Short(report.Base), h.Ref)
	}
	lacks := br.whatHotfixLacks(h, report)
	switch {
	case br.bringsOtherCommits(h, report):
		h.Failure = h.Ref + " has commits of the branch that hosts do not run" + fleet.Suffix(": ", rebase)
	case lacks != "" && !h.ReplaceLive:
		h.Failure = fmt.Sprintf("%s lacks %s: %s. To ship it as it is, add --replace-live", h.Ref, lacks, rebase)
	case lacks != "":
		if h.Lacks, h.Without = lacks, nil; report.BaseIsLive {
			h.Live = report.Base
		}
		br.registry.Record(h.By, "has the hotfix %s of %s go ahead, although it lacks %s", h.Ref, br.Name(), lacks)
	}
}

// hotfixWithCommit returns the hotfix that the first stage is getting, or else has, if it is of this commit.
func (br *Branch) hotfixWithCommit(commit string) *api.Hotfix {
	release := br.hosts.Stable()
	if r := br.hosts.Running(); r != nil && r.StageIndex == 0 {
		release = r.Release
	}
	if h := br.HotfixIn(release); h.GetCommit() == commit {
		return h
	}
	return nil
}

// bringsOtherCommits reports whether a ref would take commits of the branch along, past the canaries and any freeze or hold.
// If it cannot tell, it says so too.
func (br *Branch) bringsOtherCommits(h *api.Hotfix, report *api.HotfixReport) bool {
	base, live := br.CommitByID(report.Base), br.CommitByID(h.Live)
	if base == nil { // It is either older than any on record, or has yet to be reported.
		return !report.BaseIsLive
	}
	return slices.ContainsFunc(br.Commits, func(c *api.Commit) bool {
		putsBack := !report.OnTop && slices.Contains(h.Without, c.Id)
		return c.Seq <= base.Seq && !c.Ignored && !c.Dropped && (c.Seq > live.GetSeq() && !report.BaseIsLive || putsBack)
	})
}

// whatHotfixLacks names what hosts would lose by a ref, or is empty.
func (br *Branch) whatHotfixLacks(h *api.Hotfix, report *api.HotfixReport) string {
	earlier := br.HotfixIn(&api.Release{Build: h.OnBuild, HotfixCommit: h.OnTopOf})
	switch {
	case report.OnTop:
		return ""
	case h.OnTopOf == "":
		return "whatever was changed by hand in build " + fleet.Short(h.OnBuild)
	case earlier != nil:
		return fmt.Sprintf("commit %s, which hosts run as the hotfix %s", fleet.Short(h.OnTopOf), earlier.Ref)
	}
	return fmt.Sprintf("commit %s, which hosts run", fleet.Short(h.OnTopOf))
}

// EndHotfix calls off a pending hotfix. After an active one, any commit may ship again that is at least as new as the head is now, since the
// fix may have been merged a moment ago. The record stays, to say what its build was made from.
func (br Editor) EndHotfix(h *api.Hotfix, by, order string) {
	if h == br.PendingHotfix() {
		h.Failure = by + " has called it off"
	} else if br.StartFloor(); br.FrozenBecause == "" {
		br.settleFloor()
	}
	h.EndedBy, h.Displaced = order, ""
}
