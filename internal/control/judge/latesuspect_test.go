package judge

import (
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// branchOf numbers some commits, which follow one that has shipped. The caller adds the evidence.
func branchOf(waiting ...*api.Commit) *Branch {
	commits := append([]*api.Commit{{Id: "base", ShippedIn: "r"}}, waiting...)
	for i, c := range commits {
		c.Seq = uint64(i + 1)
	}
	return &Branch{
		Commits: commits, ShippedSeq: 1, MayHold: true, HasCanaries: true,
		Live:   func(c *api.Commit) bool { return c.ShippedIn != "" },
		Before: func(c *api.Commit) string { return commits[c.Seq-2].Id },
		Find: func(id string) *api.Commit {
			if i := slices.IndexFunc(commits, func(c *api.Commit) bool { return c.Id == id }); i >= 0 {
				return commits[i]
			}
			return nil
		},
	}
}

// "back" is to return with "a", where it fails in another region than "a" has passed in. Only "b" shows whose fault that is.
func TestNoTreeShipsWithoutASuspectThatWasFoundAfterIt(t *testing.T) {
	b := branchOf(&api.Commit{Id: "back", Trial: &api.Trial{ReturnsAt: 3}}, &api.Commit{Id: "a"}, &api.Commit{Id: "b"})
	b.Evidence = func(c *api.Commit, without []string, _ int64) Evidence {
		switch {
		case c.Id == "back":
			return Evidence{}
		case c.Id == "base" || len(without) > 0:
			return Evidence{Status: Passed, Canaries: Standing{PassedRegions: []string{c.Id}}}
		}
		return Evidence{Status: Failed, Canaries: Standing{Failures: []*api.CanaryRun{{Regions: []string{"b"}}}}}
	}
	line := Judge(b).Line
	if back, a := line[1], line[2]; !back.Suspect() || !a.Provisional {
		t.Errorf("the commit's hold is %v, and the tree without it is provisional: %t", back.Hold, a.Provisional)
	}
}

// "broken" has passed a round with its fix, and its own tree has failed again before the fix's has had a long run.
func TestASuspectStaysInTheTreeThatHasJustPassedItsRound(t *testing.T) {
	round := &api.Round{Outcome: api.Round_OUTCOME_PASSED, OnHosts: true, Suspect: &api.Round_Side{Build: "fixed"}, Ended: &api.Stamp{}}
	b := branchOf(&api.Commit{Id: "broken", Trial: &api.Trial{Last: round, Began: &api.Stamp{}}}, &api.Commit{Id: "fix"})
	b.Remembered, b.Evidence = b.Commits, func(c *api.Commit, _ []string, _ int64) Evidence {
		switch c.Id {
		case "broken":
			return Evidence{Status: Failed, Canaries: Standing{Failures: []*api.CanaryRun{{}}}}
		case "fix":
			return Evidence{Status: Untried, Settled: &api.BuildResult{Build: "fixed"}, NeedsLongRun: true}
		}
		return Evidence{Status: Passed}
	}
	if fix := Judge(b).Line[2]; len(fix.Lacks) > 0 {
		t.Errorf("the fix's tree lacks %v", fix.Lacks)
	}
}
