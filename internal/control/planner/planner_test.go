package planner

import (
	"slices"
	"testing"
	"time"
)

const build = 5 * time.Minute

// busy returns a branch on which a commit comes every 6 s, and 80 builds can run at once. The oldest of its commits are proven.
func busy(commits, proven int, risk float64) Branch {
	b := Branch{Probing: true, BuildTakes: build, RunTakes: 105 * time.Second, Arrivals: 50, AllArrivals: 50, Builds: 80, Groups: 24}
	for i := range commits {
		c := Commit{Waited: time.Duration(commits-1-i) * 6 * time.Second}
		if i >= proven {
			c.Risk = risk
		}
		b.Commits = append(b.Commits, c)
	}
	return b
}

func TestASoundBranchHasItsHeadBuilt(t *testing.T) {
	if plan := Plan(busy(20, 0, 0.002), 3); !slices.Equal(plan, []Try{{Last: 19}}) {
		t.Errorf("the plan is %v", plan)
	}
}

func TestALullDoesNotKeepASoundBranchsLastCommitWaiting(t *testing.T) {
	b := busy(1, 0, 0.002)
	if b.Commits[0].Waited = 10 * time.Second; len(Plan(b, 3)) > 0 {
		t.Error("it has a tree at once")
	}
	if b.Commits[0].Waited = 20 * time.Second; len(Plan(b, 3)) != 1 {
		t.Error("it has no tree after three commits' time")
	}
}

func TestARoughBranchHasTheTreeBuiltThatProbesHaveProved(t *testing.T) {
	if plan := Plan(busy(100, 30, 0.1), 1); !slices.Equal(plan, []Try{{Last: 29}}) {
		t.Errorf("the plan is %v", plan)
	}
}

func TestNoTreeIsBuiltUnderOneThatIsSureToPass(t *testing.T) {
	b := busy(30, 30, 0)
	b.Commits[29].Tree = UnderWay
	if plan := Plan(b, 3); len(plan) > 0 {
		t.Errorf("the plan is %v", plan)
	}
}

func TestATreeThatWillProbablyFailDoesNotCoverTheCommitsBeforeItsFault(t *testing.T) {
	b := busy(30, 30, 0)
	b.Commits[20].Risk, b.Commits[29].Tree = 0.9, UnderWay
	if plan := Plan(b, 3); !slices.Equal(plan, []Try{{Last: 19}}) {
		t.Errorf("the plan is %v", plan)
	}
}

func TestATreeThatWaitsForARoundDoesNotCoverTheCommitsBeforeItsSuspect(t *testing.T) {
	b := busy(30, 30, 0)
	b.Commits[20], b.Commits[29].Tree = Commit{Suspect: true, Tree: Closed}, UnderWay
	if plan := Plan(b, 3); !slices.Equal(plan, []Try{{Last: 19}}) {
		t.Errorf("the plan is %v", plan)
	}
}

func TestEveryCommitGetsATreeInTheEndHoweverSmallItsChance(t *testing.T) {
	b := busy(9, 0, 0.9)
	if plan := Plan(b, 3); len(plan) > 0 {
		t.Errorf("at first the plan is %v", plan)
	}
	if b.Commits[0].Waited = 2 * build; !slices.Contains(Plan(b, 3), Try{Last: 8}) {
		t.Error("after the time of two builds the head has none")
	}
}

func TestWithoutProbesTreesAreSpreadOverTheCommits(t *testing.T) {
	b := busy(16, 0, 0.01)
	b.Probing, b.Commits[15].Tree = false, UnderWay
	for i := range b.Commits {
		b.Commits[i].Waited = 0
	}
	var tips []int
	for _, try := range Plan(b, 3) {
		tips = append(tips, try.Last)
	}
	if slices.Sort(tips); !slices.Equal(tips, []int{3, 7, 11}) {
		t.Errorf("the trees are those of %v", tips)
	}
}

func TestCommitsShareAProbeOnlyIfBuildersOrCanariesAreShort(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Branch)
		want   int
	}{
		"enough of both":                {func(*Branch) {}, 1},
		"half of the builders":          {func(b *Branch) { b.Builds = 40 }, 2},
		"builders that others need too": {func(b *Branch) { b.AllArrivals = 200 }, 3},
		"a quarter of the canaries":     {func(b *Branch) { b.Groups = 6 }, 3},
		"a queue for the canaries":      {func(b *Branch) { b.ProbesToRun = 13 }, 2},
		"far too few builders":          {func(b *Branch) { b.AllArrivals = 1000 }, maxBatch},
		"too few for many rounds":       {func(b *Branch) { b.Builds = 12 }, 3},
		"too few, and many faults":      {func(b *Branch) { b.AllArrivals, b.Commits[2].Risk = 1000, 0.2 }, 2},
	} {
		b := busy(12, 0, 0.02)
		for i := 2; i < len(b.Commits); i++ {
			b.Commits[i].NeedsProbe, b.Commits[i].Tree = true, Closed
		}
		c.change(&b)
		if plan := Plan(b, 0); !slices.Equal(plan, []Try{{First: 2, Last: 1 + c.want, IsProbe: true}}) {
			t.Errorf("with %s the plan is %v, and not a probe of %d", name, plan, c.want)
		}
	}
}

func TestABatchWaitsOnlyBrieflyToFill(t *testing.T) {
	b := busy(1, 0, 0.02)
	b.Builds, b.Commits[0].NeedsProbe, b.Commits[0].Tree = 40, true, Closed
	if plan := Plan(b, 0); len(plan) > 0 {
		t.Errorf("at first the plan is %v", plan)
	}
	if b.Commits[0].Waited = build / 10; len(Plan(b, 0)) != 1 {
		t.Error("the commit goes on waiting")
	}
}

func TestATreeThatIsLikelyToPassStandsInForItsCommitsProbe(t *testing.T) {
	for commits, wantsProbe := range map[int]bool{5: false, 50: true} {
		b := busy(commits, 0, 0.03)
		b.Commits[commits-1].Tree, b.Commits[commits-1].NeedsProbe = UnderWay, true
		if plan := Plan(b, 0); (len(plan) > 0) != wantsProbe {
			t.Errorf("with %d untried commits in that tree, the plan is %v", commits, plan)
		}
	}
}
