package builder

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAProbeLacksARunOfCommitsOrSaysWhichOfThemItNeeds(t *testing.T) {
	w := newRevertWorld(t)
	before := w.change("b.txt", "base")
	var changes []*api.Change
	for i := range 6 {
		id := w.change(fmt.Sprintf("f%d.txt", i), "lacked")
		changes, before = append(changes, &api.Change{Before: before, Commit: id}), id
	}
	tip, b := w.change("f2.txt", "mended"), w.builder(Config{})
	probe := func(leaveOut []*api.Change) *api.FinishCommitRequest {
		job := &api.ClaimCommitResponse{Service: w.service, Commit: &api.Commit{Id: tip}, Job: tip + fleet.ProbeSuffix, LeaveOut: leaveOut}
		result, err := b.runClaim(t.Context(), job)
		if err != nil {
			t.Fatal(err)
		}
		b.workspaces["web"].setBackgroundTask(nil)
		return result
	}
	if result := probe(changes); !slices.Equal(result.ConflictsWith, []string{changes[2].Commit}) {
		t.Errorf("alone, the result is %v", result)
	}
	if result := probe(slices.Delete(changes, 2, 3)); w.builds[result.Build] != "sound base mended" || len(result.Without) != 5 {
		t.Errorf("with what it needs, the result is %v, which holds %q", result, w.builds[result.Build])
	}
}
