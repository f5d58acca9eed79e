package state

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// Contents says which commits a release has.
type Contents struct {
	svc     *Service
	release *api.Release
	// tip is the commit that the release was built from. It is nil if there is none, or if that is too old to be remembered.
	tip *api.Commit
}

// ContentsOf returns the contents of a release, which may be nil. A build that was shipped by its id or from a folder has the
// contents of a commit with the same bytes, and otherwise has no commit.
func (svc *Service) ContentsOf(release *api.Release) Contents {
	contents := Contents{svc, release, svc.CommitByID(release.GetCommit())}
	if release == nil || release.Commit != "" {
		return contents
	}
	queue := svc.Queue()
	shipped := svc.Commits[:len(svc.Commits)-len(queue)]
	for _, commits := range [][]*api.Commit{shipped[max(0, len(shipped)-keptShippedCommits):], queue[max(0, len(queue)-keptQueuedBuilds):]} {
		for _, c := range commits {
			if contents.isBuildOf(c) {
				contents.tip = c
			}
		}
	}
	return contents
}

// nameCommitOf fills in the commit of a release that was shipped by its build, if the branch or an earlier release has those bytes.
func (svc *Service) nameCommitOf(release *api.Release) {
	if tip := svc.ContentsOf(release).tip; tip != nil {
		release.Commit = tip.Id
		return
	}
	for _, r := range slices.Backward(svc.Rollouts) {
		if earlier := r.Release; earlier.Build == release.Build && earlier.Commit != "" {
			release.Commit, release.Without, release.BuiltFrom = earlier.Commit, earlier.Without, earlier.BuiltFrom
			return
		}
	}
}

func (r Contents) isBuildOf(c *api.Commit) bool {
	return c.Build != "" && c.Build == r.release.GetBuild() && len(c.Without) == 0
}

// Has reports whether the release has a commit's change.
func (r Contents) Has(c *api.Commit) bool {
	if c == nil || r.tip == nil || slices.Contains(r.release.Without, c.Id) {
		return false
	}
	if !r.reaches(c) {
		return r.isBuildOf(c)
	}
	revert := r.svc.CommitByID(c.RevertedBy)
	return !r.hasDroppedRevertOf(c) && (revert == nil || revert.Seq > r.tip.Seq)
}

// hasDroppedRevertOf reports whether the release has a revert that a force push has dropped, and that is no longer noted on the commit.
func (r Contents) hasDroppedRevertOf(c *api.Commit) bool {
	for later := r.tip; later.GetDropped() && later.Seq > c.Seq; later = r.svc.Commit(later.Seq - 1) {
		if slices.Contains(later.Reverts, c.Id) {
			return true
		}
	}
	return false
}

// reaches reports whether a commit is the tip, or is known to be one of its ancestors.
func (r Contents) reaches(c *api.Commit) bool {
	return c.Id == r.tip.Id || c.Seq < r.tip.Seq && !c.Dropped
}
