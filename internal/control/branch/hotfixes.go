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
// have its build. No commit departs while one is pending, and none without its change while one is active. Builders find the commits that
// bring that change to the branch, which are its carriers. Package track has the orders and the rollout.

// maxCarriers bounds what a builder may report.
const maxCarriers = 100

// PendingHotfix returns the hotfix that has yet to fail or to start its rollout, or nil.
func (br *Branch) PendingHotfix() *api.Hotfix {
	if h := lists.At(br.Hotfixes, len(br.Hotfixes)-1); h.GetRollout() == "" && h.GetFailure() == "" {
		return h
	}
	return nil
}

// HotfixIn returns the hotfix whose build a release has, or nil. It is nil too if some commit of the branch has given the same bytes.
func (br *Branch) HotfixIn(r *api.Release) *api.Hotfix {
	for _, h := range slices.Backward(br.Hotfixes) {
		if h.Rollout != "" && h.Build == r.GetBuild() && r.GetCommit() == "" {
			return h
		}
	}
	return nil
}

// ActiveHotfix returns the one that the first stage is getting, or else has, or nil.
func (br *Branch) ActiveHotfix() *api.Hotfix {
	if r := br.hosts.Running(); r.GetStageIndex() == 0 && br.HotfixIn(r.GetRelease()) != nil {
		return br.HotfixIn(r.Release)
	}
	return br.HotfixIn(br.hosts.Stable())
}

// isMerged reports whether the branch has a hotfix's carriers, and has reverted none.
func (br *Branch) isMerged(h *api.Hotfix) bool {
	return len(h.Carriers) > 0 && !slices.ContainsFunc(h.Carriers, func(id string) bool {
		c := br.CommitByID(id)
		return c == nil || c.Dropped || c.RevertedBy != ""
	})
}

// losesHotfix reports whether to ship a commit's tree would undo a hotfix, or get in the way of one.
func (br *Branch) losesHotfix(c *api.Commit) bool {
	if h := br.ActiveHotfix(); h != nil && br.PendingHotfix() == nil {
		return !br.isMerged(h) || slices.ContainsFunc(h.Carriers, func(id string) bool {
			return br.CommitByID(id).Seq > c.Seq || slices.Contains(c.Without, id)
		})
	}
	return br.PendingHotfix() != nil
}

// WaitForHotfix says what a hotfix makes every commit wait for, or is empty.
func (br *Branch) WaitForHotfix() string {
	if h := br.PendingHotfix(); h != nil {
		return fmt.Sprintf("the hotfix %s to be built and shipped", h.Ref)
	} else if h = br.ActiveHotfix(); h != nil && !br.isMerged(h) {
		return fmt.Sprintf("the hotfix %s to be merged, or for `fleetwave hotfix %s --end`", h.Ref, br.Name())
	}
	return ""
}

// HotfixForBuilders returns a copy of the hotfix that builders are to build or else to look for on the branch, or nil.
func (br *Branch) HotfixForBuilders() *api.Hotfix {
	if h := br.PendingHotfix(); h != nil && h.Build == "" {
		return fleet.ShallowCopy(h)
	}
	h := br.ActiveHotfix()
	if h == nil || br.isMerged(h) {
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

// DescribeHotfix says in one sentence how the hotfix stands that matters now. It is empty if there is none.
func (br *Branch) DescribeHotfix() string {
	newest, h := lists.At(br.Hotfixes, len(br.Hotfixes)-1), br.ActiveHotfix()
	var state string
	switch justFailed := newest.GetFailure() != "" && newest.Ordered.FleetMs > br.hosts.Latest().GetAccepted().GetFleetMs(); {
	case br.PendingHotfix() != nil && newest.Build == "":
		h, state = newest, "builders have yet to build it"
	case br.PendingHotfix() != nil:
		h, state = newest, "it is built, and waits for the running rollout or for hosts"
	case justFailed && h == nil:
		h, state = newest, "it has not shipped: "+fleet.Line(newest.Failure, fleet.MaxTroubleBytes)
	case h == nil:
		return ""
	case br.isMerged(h):
		state = "the branch has its change, and the next build with commit " + fleet.Short(h.Carriers[len(h.Carriers)-1]) + " replaces it"
	default:
		state = "no commit ships until the branch has its change"
	}
	return fmt.Sprintf("%s%s, by %s%s: %s", h.Ref, fleet.Suffix(" at commit ", fleet.Short(h.Commit)), h.By, fleet.Suffix(", for ", h.Reason), state)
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
		h.Commit, h.From, h.Failure = report.Commit, report.From, br.whyNotOnTopOfHosts(h, report.Base)
	case report.Build != "" && br.Build(report.Build) == nil:
		return rejection.NotFoundf("build %s has not been registered", fleet.Short(report.Build))
	default:
		h.Build = report.Build
	}
	return nil
}

// whyNotOnTopOfHosts refuses a ref that would take commits of the branch along, past the canaries and any freeze or hold. Base is the
// newest that it has.
func (br *Branch) whyNotOnTopOfHosts(h *api.Hotfix, base string) string {
	live, newest := br.CommitByID(h.Live), br.CommitByID(base)
	brought := func(c *api.Commit) bool {
		return c.Seq > live.GetSeq() && c.Seq <= newest.Seq && !c.Ignored && !c.Dropped
	}
	if h.Live == "" || base == h.Live || newest != nil && !slices.ContainsFunc(br.Commits, brought) {
		return ""
	}
	return fmt.Sprintf("%[1]s has commits of the branch that hosts do not run: take its own to what they do with `git rebase --onto %[2]s %[3]s %[1]s`, and push it",
		h.Ref, fleet.Short(h.OnTopOf), fleet.Short(base))
}

// EndHotfixes lets any commit ship again that is at least as new as the head is now. The fix may have been merged a moment ago.
func (br Editor) EndHotfixes() {
	if br.ActiveHotfix() != nil {
		if br.StartFloor(); br.FrozenBecause == "" {
			br.settleFloor()
		}
	}
	br.Hotfixes = nil
}
