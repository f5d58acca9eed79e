package branch

import (
	"cmp"
	"math"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file alone decides which commits are remembered. The horizon is the commit of the oldest release that a stage has or that a
// rollback can reach. All of the service's own commits from there on are kept, and ignored ones count against no limit.
//
// So the record has gaps. Within the horizon, every commit in a gap was ignored. See journal/one-horizon.md.

// A History has the counts by which a branch is remembered. No right answer depends on them.
type History struct {
	// Commits is how many of a service's own shipped commits are kept even if they are beyond the horizon, and also how many of the latest
	// ones of any kind, so that `where` knows them.
	Commits int
	// InLine is how many of its own shipped commits may still be built and tried.
	InLine int
	// QueuedBuilds is how many of the newest commits that are free to ship keep their builds.
	QueuedBuilds int
	// PublishedBuilds is how many builds from a team's own CI may wait to ship by themselves.
	PublishedBuilds int
}

var kept = History{Commits: 2000, InLine: 50, QueuedBuilds: 200, PublishedBuilds: 2000}

// SetHistory replaces the counts for the whole process, and returns a function that restores them. Only tests and the lab call it,
// while no state is in use.
func SetHistory(h History) (restore func()) {
	usual := kept
	kept = h
	return func() { kept = usual }
}

// gapsFrom is the first version of the state in which the record of commits may have gaps.
const gapsFrom = 5

// maxShippedCommits bounds the own commits within the horizon, for a service whose last stage is left behind for good.
const maxShippedCommits = 2 * MaxQueuedCommits

// leastShippedCommits is how many of its own a service keeps when the state is short of room.
const leastShippedCommits = 100

// countUpTo counts the remembered commits up to and including a position.
func (br *Branch) countUpTo(seq uint64) int {
	n, _ := slices.BinarySearchFunc(br.Commits, seq+1, func(c *api.Commit, seq uint64) int { return cmp.Compare(c.Seq, seq) })
	return n
}

// rememberedUpTo returns the commits up to and including a position.
func (br *Branch) rememberedUpTo(seq uint64) []*api.Commit { return br.Commits[:br.countUpTo(seq)] }

// Shipped returns the remembered commits that are not in the queue.
func (br *Branch) Shipped() []*api.Commit { return br.rememberedUpTo(br.ShippedSeq) }

func isOwn(c *api.Commit) bool { return !c.Ignored && !c.Dropped }

// startOfLast returns the place from which a list has n of a service's own commits, or zero if it has fewer.
func startOfLast(commits []*api.Commit, n int) int {
	for i, c := range slices.Backward(commits) {
		if isOwn(c) {
			if n--; n <= 0 {
				return i
			}
		}
	}
	return 0
}

// horizonOf returns the place of the oldest remembered commit that some releases, or any stage's good ones, were built from.
func (br *Branch) horizonOf(releases []*api.Release) int {
	for _, stage := range br.Stages {
		releases = slices.Concat(releases, stage.Good)
	}
	place := len(br.Commits)
	for _, r := range releases {
		if tip := br.tipOnBranch(r); tip != nil {
			place = min(place, br.countUpTo(tip.Seq)-1)
		}
	}
	// The commits that came with it stay too. Otherwise those of a service's first release would go just as they became live.
	carrier := lists.At(br.Commits, place).GetShippedIn()
	for i := place - 1; i >= 0 && carrier != "" && (br.Commits[i].ShippedIn == carrier || br.Commits[i].ShippedIn == ""); i-- {
		if br.Commits[i].ShippedIn == carrier {
			place = i
		}
	}
	return max(place, startOfLast(br.Shipped(), maxShippedCommits))
}

// tipOnBranch returns the newest commit of the branch that a release has or is taken to have, or nil.
func (br *Branch) tipOnBranch(r *api.Release) *api.Commit {
	return br.CommitByID(br.BranchPartOf(br.LastFromBranch(r)).GetCommit())
}

// ForgetOldCommits must precede Review. It takes all the services that this one comes after.
func (br Editor) ForgetOldCommits(earlier []*Branch) {
	if shipped := br.Shipped(); len(shipped) > kept.Commits {
		br.forgetBefore(min(br.horizonOf(br.hosts.KeptReleases()), startOfLast(shipped, kept.Commits)), kept.Commits, earlier)
	}
}

// ForgetQuarterOfCommits is for a state that is short of room. It may take the commits of the aged releases too, unless a rollback to one
// of those would have to take later services along.
func (br Editor) ForgetQuarterOfCommits(earlier []*Branch) {
	var aged []*api.Release
	if len(br.Followers)+len(earlier) > 0 {
		aged = br.hosts.KeptReleases()
	}
	shipped, least := br.Shipped(), min(leastShippedCommits, kept.Commits)
	br.forgetBefore(min(br.horizonOf(aged), len(shipped)/4, startOfLast(shipped, least)), max(len(shipped)*3/4, least), earlier)
}

// forgetBefore forgets the shipped commits before a place, and the ignored ones that are not among the latest. It spares whatever
// a rule may yet ask about.
func (br Editor) forgetBefore(place, latest int, earlier []*Branch) {
	shipped := br.Shipped()
	if i := slices.IndexFunc(shipped[:min(place, len(shipped))], br.overtaken); i >= 0 {
		place = i
	}
	place = min(place, br.oldestLeftOut())
	old := max(0, len(shipped)-latest)
	from := max(0, min(place-1, old)) // To leave a commit out takes the one before it.
	remembered := br.Commits[from:]
	if br.registry.Version() >= gapsFrom {
		remembered = make([]*api.Commit, 0, len(remembered))
		for i, c := range br.Commits {
			if i >= old || i >= from && br.mattersWithinHorizon(c, br.Commits[i+1]) || isOwnInAny(earlier, c) {
				remembered = append(remembered, c)
			}
		}
	}
	if len(remembered) < len(br.Commits) {
		br.Commits = remembered
	}
}

// oldestLeftOut returns the place of the oldest commit that a tree lacks which may yet be built. Its builder must be told how to undo that.
func (br *Branch) oldestLeftOut() int {
	seq := uint64(math.MaxInt64)
	note := func(without []string) {
		if len(without) > 0 {
			seq = min(seq, cmp.Or(br.CommitByID(without[0]).GetSeq(), seq))
		}
	}
	for _, c := range br.window() {
		note(c.Without)
		for _, round := range judge.OpenRounds(c.Trial) {
			note(round.Suspect.Tree.Without)
			note(round.Control.Tree.Without)
		}
	}
	return br.countUpTo(seq - 1)
}

// mattersWithinHorizon is false only for an ignored commit that says nothing about the service's own, about a hotfix, or about an
// earlier service. It takes the next remembered commit too, which may be undone by going back to this one.
func (br *Branch) mattersWithinHorizon(c, next *api.Commit) bool {
	if !c.Ignored || c.Dropped || !next.Ignored || next.Dropped {
		return true
	}
	isRemembered := func(id string) bool { return br.CommitByID(id) != nil }
	if c.Awaited != nil || c.Seq == br.FloorSeq || len(c.DependsOn) > 0 || slices.ContainsFunc(c.Reverts, isRemembered) {
		return true
	}
	return slices.ContainsFunc(br.Hotfixes, func(h *api.Hotfix) bool { return h.Live == c.Id || slices.Contains(h.Carriers, c.Id) })
}

// isOwnInAny reports whether one of some services remembers a commit as its own, and so may yet roll it back.
func isOwnInAny(services []*Branch, c *api.Commit) bool {
	return slices.ContainsFunc(services, func(other *Branch) bool {
		own := other.CommitByID(c.Id)
		return own != nil && !own.Ignored
	})
}

func (br *Branch) hasForgottenAny() bool {
	return lists.At(br.Commits, len(br.Commits)-1).GetSeq() > uint64(len(br.Commits))
}

// hasGapWithin reports whether any of the n positions before a commit lies in a gap.
func (br *Branch) hasGapWithin(c *api.Commit, n uint64) bool {
	from := max(c.Seq-min(c.Seq, n), br.Commits[0].Seq)
	return uint64(br.countUpTo(c.Seq)-br.countUpTo(from-1)) <= c.Seq-from
}

// CheckRemembered refuses to take later services back to a release from beyond the horizon: which commits they would lose is unknown.
func (br *Branch) CheckRemembered(target *api.Release) error {
	part := br.BranchPartOf(br.LastFromBranch(target))
	if len(br.Followers) == 0 || part.GetCommit() == "" || br.CommitByID(part.Commit) != nil || !br.hasForgottenAny() ||
		(Contents{br: br, release: part}).recoveredAt() != nil {
		return nil
	}
	return rejection.Conflictf("%s no longer remembers the commits since %s, so it cannot tell how far %s must go back: "+
		"roll back each of those first, and then this one with --alone", br.Name(), fleet.Short(part.Commit), fleet.FirstNames(br.Followers))
}
