package judge

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// Unproven lists, oldest first, the waiting commits that have yet to be in any tree or probe that has passed a test. A commit that
// has been may still be at fault together with another. So this says where to look, and is no evidence for a hold or a release.
type Unproven struct {
	// ByBuild have been in nothing that was built, and ByRun in nothing that has passed on canaries.
	ByBuild, ByRun []*api.Commit
}

// FindUnproven goes through the builds of some commits. The function passed reports whether a build has passed on canaries.
func FindUnproven(commits []*api.Commit, live func(*api.Commit) bool, passed func(build string) bool) Unproven {
	return Unproven{
		ByBuild: unproven(commits, live, func(string) bool { return true }),
		ByRun:   unproven(commits, live, passed),
	}
}

func unproven(commits []*api.Commit, live func(*api.Commit) bool, proves func(build string) bool) (found []*api.Commit) {
	// Once some later tree has passed, lacked has the commits that none of those trees has.
	var lacked []string
	covered, probed := false, map[string]bool{}
	for _, c := range slices.Backward(commits) {
		for _, r := range c.Results {
			switch {
			case r.Build == "" || covered && len(lacked) == 0 || !proves(r.Build):
			case covered:
				lacked = slices.DeleteFunc(lacked, func(id string) bool { return !slices.Contains(r.Without, id) })
			default:
				covered, lacked = true, slices.Clone(r.Without)
			}
		}
		if build := c.Probe.GetBuild(); build != "" && proves(build) {
			for _, id := range probeMembers(c) {
				probed[id] = true
			}
		}
		if (!covered || slices.Contains(lacked, c.Id)) && !probed[c.Id] && c.RevertedBy == "" && !live(c) {
			found = append(found, c)
		}
	}
	slices.Reverse(found)
	return found
}

// before returns the list for the test that comes before a status, which is a failure.
func (u Unproven) before(failed Status) []*api.Commit {
	if failed == BuildFailed {
		return u.ByBuild
	}
	return u.ByRun
}

// in returns those that may be why an entry's tree has failed.
func (u Unproven) in(e *Entry) []*api.Commit { return InTree(u.before(e.Status), e.Commit, e.Lacks) }

// InTree returns those of some commits, which are in order, that the tree of a commit has.
func InTree(commits []*api.Commit, tip *api.Commit, without []string) (found []*api.Commit) {
	for _, c := range commits {
		if c.Seq > tip.Seq {
			break
		} else if !slices.Contains(without, c.Id) {
			found = append(found, c)
		}
	}
	return found
}

func listed(commits []*api.Commit, c *api.Commit) bool {
	_, found := slices.BinarySearchFunc(commits, c.Seq, func(other *api.Commit, seq uint64) int { return cmp.Compare(other.Seq, seq) })
	return found
}

// Risk returns the chance that an entry's tree fails if its parent's passes, on a branch where this share of the commits does.
func (b *Branch) Risk(e *Entry, usual float64) float64 {
	switch {
	case e.Failing() && !e.Fixed && e.Fault == nil && !b.mayBeAnAccident(e):
		return 0.9 // Any later commit may be the fix.
	case listed(b.Unproven.ByBuild, e.Commit):
		return usual
	case listed(b.Unproven.ByRun, e.Commit):
		return usual * 2 / 3
	}
	return usual / 30
}

// mayBeAnAccident reports whether a tree is the only one to have failed to build, and only once, although
// each of its commits has been built in some other.
func (b *Branch) mayBeAnAccident(e *Entry) bool {
	return e.Status == BuildFailed && len(e.BuildFailures) == 1 && !e.recurred && len(b.Unproven.in(e)) == 0
}
