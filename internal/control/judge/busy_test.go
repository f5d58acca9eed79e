package judge

import (
	"fmt"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// A slow round makes four tries cover a young branch's whole history, with two commits in each.
func TestOnlyPeoplesPushesMakeABranchBusy(t *testing.T) {
	for _, c := range []struct {
		name            string
		first, revertBy string
		busy            bool
	}{
		{"eight pushes", "", "a person", true},
		{"one is the branch's first commit", "base", "a person", false},
		{"one is a revert of Fleetwave's", "", "Fleetwave", false},
	} {
		var commits []*api.Commit
		for i := range 8 {
			commits = append(commits, &api.Commit{Id: fmt.Sprint("c", i), Seen: &api.Stamp{FleetMs: 100_000 + 8000*int64(i)}})
		}
		if commits[4].Reverts = []string{"c2"}; c.revertBy == "Fleetwave" {
			commits[2].Revert = &api.Revert{Commit: "c4"}
		}
		b := branchOf(commits...)
		if b.Commits[0].Seen = (&api.Stamp{FleetMs: 1}); c.first == "base" {
			b.Commits[0].Seen, commits[0].Ignored = &api.Stamp{FleetMs: 99_000}, true
		}
		before := b.Before
		b.Before = func(c *api.Commit) string {
			if c.Seq == 1 {
				return ""
			}
			return before(c)
		}
		round := &api.Round{Began: &api.Stamp{FleetMs: 152_000}, Ended: &api.Stamp{FleetMs: 160_000}}
		if busy := (&walk{Branch: b}).wasBusyUntil(round); busy != c.busy {
			t.Errorf("%s: the branch is busy: %t", c.name, busy)
		}
	}
}
