package builder

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

func (w *world) ReportTryout(_ context.Context, report *api.TryoutReport) (*api.Done, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tried = append(w.tried, proto.CloneOf(report))
	return &api.Done{}, nil
}

// try returns the builder's last report on a tryout.
func (w *world) try(b *builder, id, ref string) *api.TryoutReport {
	b.workOnTryout(w.t.Context(), w.service, &api.Tryout{Id: id, Ref: ref})
	return w.tried[len(w.tried)-1]
}

func TestATryoutThatCannotBeBuiltSaysWhoseFaultThatIs(t *testing.T) {
	w := newWorld(t)
	w.script("echo one > out")
	w.git("checkout", "-b", "broken")
	w.git("update-ref", "refs/pull/88/head", w.script("echo it does not compile; exit 1"))
	b := w.builder(Config{})
	for ref, want := range map[string]*api.TryoutReport{
		"broken":            {Failure: "it does not compile"},
		"typo":              {Failure: "no branch or tag", Setback: true},
		"refs/pull/88/head": {Failure: "only branches and tags", Setback: true},
	} {
		if got := w.try(b, "1", ref); !strings.Contains(got.Failure, want.Failure) || got.Setback != want.Setback || got.Build != "" {
			t.Errorf("the report on %s is %v", ref, got)
		}
	}
}

func TestAPullRequestLeavesNothingForLaterBuilds(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	w, data := newWorld(t), t.TempDir()
	if err := os.Chmod(filepath.Dir(data), 0o755); err != nil {
		t.Fatal(err)
	}
	b := w.builder(Config{DataDir: data, BuildUser: "nobody"})
	if err := b.users.lack(); err != nil {
		t.Skip(err)
	}
	buildMerged := func(commit string) string {
		var result api.FinishCommitRequest
		if err := b.build(t.Context(), &api.ClaimCommitResponse{Service: w.service, Commit: &api.Commit{Id: commit}}, &result, noLog{}); err != nil {
			t.Fatal(err)
		}
		return w.builds[result.Build]
	}
	merged := w.script(`echo merged >> ~/cache; cp ~/cache out`)
	buildMerged(merged)
	w.git("checkout", "--detach")
	home := homeIn(filepath.Join(b.dir, w.service.Name))
	pull := w.script(`echo unmerged >> ~/cache; echo unmerged >> ` + home + `/cache || true; cp ~/cache out`)
	w.git("update-ref", "refs/pull/88/head", pull)
	for _, id := range []string{"1", "2"} {
		if got := w.try(b, id, "refs/pull/88/head"); got.Commit != pull || w.builds[got.Build] != "unmerged" {
			t.Errorf("tryout %s has given %q: %v", id, w.builds[got.Build], got)
		}
	}
	if got := buildMerged(merged); got != "merged\nmerged" || w.mirror(b).has(t.Context(), pull) {
		t.Errorf("the branch's build is %q, or its mirror has the pull request", got)
	}
}
