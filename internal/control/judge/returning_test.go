package judge

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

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
