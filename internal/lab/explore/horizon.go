package explore

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// A commitMemory has the last record of each commit that the service has forgotten, as it does under short limits on its history.
type commitMemory struct {
	before, forgotten []*api.Commit
}

// checkHorizon follows each command. No commit may be forgotten while a rollback can go back to a release from before it.
func (c *checker) checkHorizon() {
	svc, memory := c.w.service(), &c.commits
	for _, old := range memory.before {
		if len(svc.Commits) == 0 || old.Seq >= svc.Commits[len(svc.Commits)-1].Seq || svc.Commit(old.Seq) != nil {
			continue
		}
		memory.forgotten = append(memory.forgotten, old)
		for _, r := range svc.KeptReleases() {
			if tip := svc.CommitByID(r.Commit); r.Commit == old.Id && tip == nil || tip != nil && tip.Seq < old.Seq && !old.Ignored {
				c.w.violate("P9", "%s has been forgotten, although a rollback can reach %s", old.Id, r.Commit)
			}
		}
	}
	memory.before = slices.Clone(svc.Commits)
}

// with returns the forgotten commits together with some that are remembered, oldest first.
func (m *commitMemory) with(remembered []*api.Commit) []*api.Commit {
	if len(m.forgotten) == 0 {
		return remembered
	}
	return slices.SortedFunc(slices.Values(slices.Concat(m.forgotten, remembered)), func(a, b *api.Commit) int { return cmp.Compare(a.Seq, b.Seq) })
}
