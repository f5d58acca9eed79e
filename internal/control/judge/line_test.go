package judge

import (
	"fmt"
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
		Commits: commits, ShippedSeq: 1, MayHold: true, HasCanaries: true, MayProbe: true, BadShare: 0.01,
		Live:         func(c *api.Commit) bool { return c.ShippedIn != "" },
		KeptOffHosts: func(*api.Round) bool { return false },
		Before:       func(c *api.Commit) string { return commits[c.Seq-2].Id },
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

func TestAProbesSuspectDoesNotWaitForAFaultThatStaysInTheLine(t *testing.T) {
	broken := &api.Commit{Id: "broken", Reverts: []string{"base"}, Trial: &api.Trial{Held: &api.Stamp{}, Losses: 1}}
	b := branchOf(broken, &api.Commit{Id: "probed", NeedsProbe: true, Probe: &api.BuildResult{}})
	b.ProbeEvidence = func(*api.Commit, int64) Evidence { return Evidence{Status: Failed} }
	b.Evidence = func(c *api.Commit, _ []string, _ int64) Evidence {
		return Evidence{Status: map[string]Status{"base": Passed, "broken": BuildFailed}[c.Id]}
	}
	if e := Judge(b).Line[2]; !e.Suspect() || e.Next == nil {
		t.Errorf("the commit's hold is %v, and its next round %v", e.Hold, e.Next)
	}
}

func TestTheSearchForALateFaultBeginsWithTheFailedRolloutsMilestones(t *testing.T) {
	const failedAt = 3*milestoneEvery + 1
	var commits []*api.Commit
	for i := range 6 * milestoneEvery {
		commits = append(commits, &api.Commit{Id: fmt.Sprint(i), NeedsProbe: true, Probe: &api.BuildResult{}})
	}
	b := branchOf(commits...)
	b.LateFaultUpTo, b.PassedBrieflyUpTo = failedAt, failedAt
	b.Evidence = func(c *api.Commit, _ []string, _ int64) Evidence {
		if c.Seq == 4*milestoneEvery {
			return Evidence{Status: Untried, Canaries: Standing{Running: &api.CanaryRun{Opened: &api.Stamp{}}}}
		}
		return Evidence{Status: Untried}
	}
	b.ProbeEvidence = func(c *api.Commit, _ int64) Evidence {
		if c.Seq > failedAt {
			return Evidence{Status: Passed}
		}
		return Evidence{Status: Untried}
	}
	for _, job := range Judge(b).Agenda[:3] {
		if job.IsProbe || job.Seq > failedAt {
			t.Errorf("the job %s, at %d, is among the first", job.ID(), job.Seq)
		}
	}
}

func TestACommitDoesNotReturnInATreeWhoseRunMakesItTheHead(t *testing.T) {
	b := branchOf(&api.Commit{Id: "back", Trial: &api.Trial{ReturnsAt: 4}}, &api.Commit{Id: "a"}, &api.Commit{Id: "bad"})
	a := Evidence{Status: Untried, Canaries: Standing{Running: &api.CanaryRun{Opened: &api.Stamp{}}}}
	b.Evidence = func(c *api.Commit, without []string, _ int64) Evidence {
		if c.Id == "a" && len(without) > 0 {
			return a
		}
		return Evidence{Status: map[string]Status{"base": Passed, "bad": Failed}[c.Id]}
	}
	if Judge(b).Line[2].Canaries.Running == nil {
		t.Error("the tree that is running has been replaced")
	}
	if a = (Evidence{Status: Passed}); len(Judge(b).Line[2].Lacks) > 0 {
		t.Error("the commit has not returned after the pass")
	}
}

func TestAControlThatAnEarlierServiceKeepsOffTheHostsMovesToTheTip(t *testing.T) {
	b := branchOf(&api.Commit{Id: "broken", Trial: &api.Trial{Held: &api.Stamp{}, Losses: 1}}, &api.Commit{Id: "fix", DependsOn: []string{"broken"}})
	b.Evidence = func(c *api.Commit, _ []string, _ int64) Evidence {
		return Evidence{Status: map[string]Status{"base": Passed, "broken": BuildFailed}[c.Id]}
	}
	b.KeptOffHosts = func(round *api.Round) bool { return round.Control.Tree.Commit == "base" }
	if control := Judge(b).Line[1].Next.Round.Control.Tree; control.Commit != "fix" || !slices.Equal(control.Without, []string{"broken", "fix"}) {
		t.Errorf("the control is %v", control)
	}
}
