package branch

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// A revert takes away what later services may be using, so it goes through a chain from its end. That passes through the same states as the
// reverted commit did, in the opposite order. This file has the notes for that. See journal/reverts-in-a-chain.md.

// takesAway reports whether a commit removes a change. The revert of a revert brings one back, and goes the usual way.
func (br *Branch) takesAway(c *api.Commit) bool {
	return c != nil && slices.ContainsFunc(c.Reverts, func(id string) bool {
		reverted := br.CommitByID(id)
		return reverted != nil && reverted.Seq < c.Seq && !br.takesAway(reverted)
	})
}

// takenFromLive returns the service's own commits that are live in every stage, and that a commit, which may be nil, takes away.
func (br *Branch) takenFromLive(revert *api.Commit) (taken []*api.Commit) {
	if len(revert.GetReverts()) == 0 || revert.Ignored || revert.Dropped {
		return nil
	}
	live := br.ContentsOf(br.LastFromBranch(br.LiveRelease()))
	for _, id := range revert.Reverts {
		if c := br.CommitByID(id); live.Has(c) && !c.Ignored && !br.takesAway(c) {
			taken = append(taken, c)
		}
	}
	return taken
}

// HasRevertUnderWay reports whether some commit is to take a live one away, or has a note from when it was.
func (br *Branch) HasRevertUnderWay() bool {
	return br.described != nil && slices.ContainsFunc(br.described.Reverts, func(c *api.Commit) bool {
		return c.Awaited.GetIsLater() || len(br.takenFromLive(c)) > 0
	})
}

// releasesInUse returns the contents of each release that hosts run, or that is on its way to them.
func (br *Branch) releasesInUse() (all []Contents) {
	releases := []*api.Release{br.hosts.Running().GetRelease()}
	for i, stage := range br.Stages {
		releases = append(releases, br.hosts.StableIn(i))
		for _, waiting := range stage.Waiting {
			releases = append(releases, waiting.Release)
		}
	}
	for _, r := range releases {
		if r != nil {
			all = append(all, br.ContentsOf(br.LastFromBranch(r)))
		}
	}
	return all
}

// uses reports whether such a release has a commit, which may be nil or another service's record.
func (br *Branch) uses(c *api.Commit) bool {
	own := br.CommitByID(c.GetId())
	return own != nil && slices.ContainsFunc(br.releasesInUse(), func(contents Contents) bool { return contents.Has(own) })
}

// isLosing reports whether a live commit's revert has begun to roll out. A later service that lacks that commit must not take it now.
func (br *Branch) isLosing(c *api.Commit) bool {
	revert := br.CommitByID(c.RevertedBy)
	return slices.Contains(br.takenFromLive(revert), c) && br.uses(revert)
}

// goesFirstIn reports whether a later service ships one of this service's commits without waiting for it here.
func (br *Branch) goesFirstIn(later *Branch, c *api.Commit) bool {
	return slices.ContainsFunc(br.takenFromLive(c), later.uses)
}

// awaitedInLater returns the note that keeps a revert back while a later service has yet to stop using what it takes away, or nil. That
// service may do so by the same revert, or by an earlier one of its own.
func (br *Branch) awaitedInLater(laterOnes []*Branch, c *api.Commit) *api.Awaited {
	for _, later := range slices.Backward(laterOnes) {
		if !br.goesFirstIn(later, c) {
			continue
		}
		there := later.CommitByID(c.Id)
		if there == nil {
			return &api.Awaited{EarlierService: later.Name(), IsLater: true, Commit: c.Id}
		}
		for _, revert := range later.described.Reverts {
			isUsed := func(id string) bool { return later.uses(later.CommitByID(id)) }
			if revert.Seq <= there.Seq && !revert.Ignored && later.takesAway(revert) && slices.ContainsFunc(revert.Reverts, isUsed) {
				return &api.Awaited{EarlierService: later.Name(), IsLater: true, Commit: revert.Id}
			}
		}
	}
	return nil
}
