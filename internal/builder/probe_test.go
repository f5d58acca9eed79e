package builder

import (
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAProbeHasItsCommitAndOnlyWhatGitNeedsForThat(t *testing.T) {
	w := newRevertWorld(t)
	base := w.git("rev-parse", "HEAD")
	var changes []*api.Change
	for i, files := range [][]string{{"x.txt"}, {"other.txt"}, {"x.txt", "y.txt"}, {"y.txt"}, {"z.txt"}} {
		before := w.git("rev-parse", "HEAD")
		changes = append(changes, &api.Change{Before: before, Commit: w.commitAs("Ann", fmt.Sprint("change ", i), files...)})
	}
	w.git("push", "origin", "HEAD:main")
	m := w.mirror(w.builder(Config{}))

	for _, c := range []struct {
		last        int
		files, with []string
	}{{4, []string{"z.txt"}, nil}, {3, []string{"x.txt", "y.txt"}, []string{changes[0].Commit, changes[2].Commit}}} {
		job := &api.ClaimCommitResponse{
			Service: w.service, Tree: &api.Tree{Commit: base}, Commit: &api.Commit{Id: changes[c.last].Commit}, Probe: changes[:c.last+1],
		}
		result := &api.FinishCommitRequest{}
		probe, err := m.makeProbe(t.Context(), job, base, result, io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		if files, err := m.changedFiles(t.Context(), nil, base, probe); !slices.Equal(files, c.files) || !slices.Equal(result.With, c.with) {
			t.Errorf("the probe of change %d changes %v, with the commits %v: %v", c.last, files, result.With, err)
		}
	}
}
