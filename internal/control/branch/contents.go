package branch

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
)

// Contents says which commits a release has.
type Contents struct {
	br      *Branch
	release *api.Release
	// tip is the commit that the release was built from. It is nil if there is none, or if that is too old to be remembered.
	tip *api.Commit
}

// ContentsOf returns the contents of a release, which may be nil. A build that was shipped by its id or from a folder has the
// contents of a commit with the same bytes, and otherwise has no commit.
func (br *Branch) ContentsOf(release *api.Release) Contents {
	contents := Contents{br, release, br.CommitByID(release.GetCommit())}
	if release == nil || release.Commit != "" {
		return contents
	}
	hotfix := br.HotfixIn(release)
	for _, c := range slices.Backward(br.Commits) {
		if contents.isBuildOf(c) && (hotfix == nil || br.carries(c, hotfix)) {
			contents.tip = c
			break
		}
	}
	return contents
}

// NameCommitOf fills in the commit of a release that was shipped by its build, if the branch or an earlier release has those bytes.
func (br *Branch) NameCommitOf(release *api.Release) {
	if tip := br.ContentsOf(release).tip; tip != nil {
		release.Commit = tip.Id
		return
	}
	for _, origin := range br.originsOf(release.Build) {
		if br.heldIn(origin) == nil {
			release.Commit, release.Without, release.BuiltFrom = origin.Commit, origin.Without, origin.BuiltFrom
			return
		}
	}
}

// originsOf returns the trees that are known to have given a build: those of releases, and then those of builders' uploads and results,
// newest first.
func (br *Branch) originsOf(build string) (origins []*api.Release) {
	for _, r := range slices.Backward(br.Rollouts) {
		if r.Release.Build == build && r.Release.Commit != "" {
			origins = append(origins, r.Release)
		}
	}
	return append(origins, br.treesBuiltInto(build)...)
}

// treesBuiltInto is the part of originsOf that comes from builders.
func (br *Branch) treesBuiltInto(build string) (origins []*api.Release) {
	for _, c := range slices.Backward(br.Commits) {
		if c.Probe != nil && c.Probe.Build == build {
			origins = append(origins, &api.Release{Commit: c.Id, Without: br.treeOn(c, c.ProbeWith, c.ProbeBaseSeq, c.Probe.Without).Without})
		}
		if slices.Contains(c.FormerBuilds, build) {
			origins = append(origins, &api.Release{Commit: c.Id})
		}
		if c.Storing == build {
			origins = append(origins, &api.Release{Commit: c.Id, Without: c.Without})
		}
		for _, result := range c.Results {
			if result.Build == build {
				origins = append(origins, &api.Release{Commit: c.Id, Without: result.Without, BuiltFrom: result.BuiltFrom})
			}
		}
		for _, round := range append([]*api.Round{c.Trial.GetOpen(), c.Trial.GetLast(), c.Trial.GetLastLost()}, c.Trial.GetHearing().GetOpen()...) {
			if side := round.GetSuspect(); side.GetBuild() == build {
				origins = append(origins, &api.Release{Commit: side.Tree.GetCommit(), Without: side.Tree.GetWithout(), BuiltFrom: side.BuiltFrom})
			}
		}
	}
	for _, tree := range slices.Backward(br.Build(build).GetTrees()) { // Their builders may never have reported.
		origins = append(origins, &api.Release{Commit: tree.Commit, Without: tree.Without})
	}
	return origins
}

// isBuildOf is never true of a held commit: equal bytes must not make it live.
func (r Contents) isBuildOf(c *api.Commit) bool {
	return c.Build != "" && c.Build == r.release.GetBuild() && len(c.Without) == 0 && c.HoldOrder == nil
}

// Has reports whether the release has a commit's change.
func (r Contents) Has(c *api.Commit) bool {
	if c == nil || r.release == nil || slices.Contains(r.release.Without, c.Id) {
		return false
	} else if r.tip == nil && r.br.HotfixIn(r.release) != nil {
		return r.br.ContentsOf(r.br.BranchPartOf(r.release)).Has(c)
	} else if r.tip == nil {
		return r.lostTipFollows(c)
	}
	return r.reaches(c) && !r.hasDroppedRevertOf(c) && !r.applies(r.br.CommitByID(c.RevertedBy))
}

// lostTipFollows reports whether the release was built after a backup, from a commit that the restore has lost, while c was on the branch
// then and still is. If a force push has dropped the lost one, no builder will ever report it.
func (r Contents) lostTipFollows(c *api.Commit) bool {
	if r.release.GetCommit() == "" || c.Dropped || c.RevertedBy != "" || r.br.Build(r.release.Build).GetRecovered() == nil {
		return false
	}
	carrier := r.br.hosts.Rollout(c.ShippedIn)
	return carrier != nil && carrier.Release.Sequence < r.release.Sequence && r.br.Build(carrier.Release.Build).GetRecovered() == nil
}

// CannotTell reports whether the release may have a commit, although Has denies that.
func (r Contents) CannotTell(c *api.Commit) bool {
	return r.LostTipMayFollow(c) || r.MayBeMadeByHandFrom(c)
}

// LostTipMayFollow reports whether the release was built from a commit that a restore has lost, and c may be among its ancestors. Those
// were all on the branch when a builder first read it again, so a commit that came in a later push is none of them.
func (r Contents) LostTipMayFollow(c *api.Commit) bool {
	if r.tip != nil || r.release.GetCommit() == "" || c.Dropped || slices.Contains(r.release.Without, c.Id) || r.Has(c) {
		return false
	}
	recovered := r.recoveredAt()
	if recovered == nil {
		return false
	}
	first := slices.IndexFunc(r.br.Commits, func(other *api.Commit) bool { return other.Seen.GetFleetMs() > recovered.FleetMs })
	return first < 0 || c.Seen.GetFleetMs() <= r.br.Commits[first].Seen.GetFleetMs()
}

// recoveredAt returns when the controllers learnt of the release again after a restore, or nil if they had never lost it. They may
// have known its build all along, if an earlier commit gave the same bytes.
func (r Contents) recoveredAt() *api.Stamp {
	if recovered := r.br.Build(r.release.Build).GetRecovered(); recovered != nil {
		return recovered
	}
	for _, rollout := range r.br.Rollouts {
		if rollout.OrderedBy == orders.ByUnknown && rollout.Release.Commit == r.release.Commit {
			return rollout.Accepted
		}
	}
	return nil
}

// MayBeMadeByHandFrom reports whether the release was shipped from a folder after c had shipped.
func (r Contents) MayBeMadeByHandFrom(c *api.Commit) bool {
	return r.release != nil && r.tip == nil && r.release.Commit == "" && c.ShippedIn != "" && r.br.HotfixIn(r.release) == nil
}

// mayHave is Has, but also true of a dropped commit that may have been an ancestor of a dropped tip.
func (r Contents) mayHave(c *api.Commit) bool {
	for earlier := r.tip; earlier.GetDropped(); earlier = r.br.Commit(earlier.Seq - 1) {
		if earlier == c {
			return !slices.Contains(r.release.Without, c.Id) && !r.hasDroppedRevertOf(c)
		}
	}
	return r.Has(c)
}

// applies reports whether the release was built with a revert, which may be nil.
func (r Contents) applies(revert *api.Commit) bool {
	return revert != nil && revert.Seq <= r.tip.GetSeq() && !slices.Contains(r.release.GetWithout(), revert.Id)
}

// hasDroppedRevertOf reports whether the release has a revert that a force push has dropped, and that is no longer noted on the commit.
func (r Contents) hasDroppedRevertOf(c *api.Commit) bool {
	for later := r.tip; later.GetDropped() && later.Seq > c.Seq; later = r.br.Commit(later.Seq - 1) {
		if slices.Contains(later.Reverts, c.Id) {
			return true
		}
	}
	return false
}

// reaches reports whether a commit is the tip, or is known to be one of its ancestors.
func (r Contents) reaches(c *api.Commit) bool {
	return c.Id == r.tip.Id || c.Seq < r.tip.Seq && (!c.Dropped || r.tip.Seq <= c.DroppedAfterSeq)
}

// Tip returns the commit that the release was built from. It is nil if there is none, or if that is too old to be remembered.
func (r Contents) Tip() *api.Commit { return r.tip }
