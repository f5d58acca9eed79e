package builder

import (
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// withFix returns a world whose branch "fix" has two commits on top of what hosts run. The branch has gone on meanwhile.
func withFix(t *testing.T) (w *world, h *api.Hotfix, parts []string) {
	w = newWorld(t)
	live := w.commitFiles("a", "1", "b", "1")
	w.git("checkout", "-b", "fix")
	parts = []string{w.commitFiles("a", "fixed"), w.commitFiles("b", "fixed")}
	w.git("checkout", "main")
	w.commitFiles("other", "1")
	return w, &api.Hotfix{Ref: "fix", OnTopOf: live, From: live}, parts
}

func TestAHotfixIsFoundHoweverItIsMerged(t *testing.T) {
	for name, merge := range map[string]func(w *world, parts []string) (carriers []string){
		"not at all": func(w *world, _ []string) []string { w.commitFiles("a", "something else"); return nil },
		"in part":    func(w *world, parts []string) []string { w.git("cherry-pick", parts[0]); return nil },
		"by a merge": func(w *world, _ []string) []string {
			w.git("merge", "--no-edit", "fix")
			return []string{w.git("rev-parse", "HEAD")}
		},
		"by a merge that leaves it out": func(w *world, _ []string) []string {
			w.git("merge", "--no-edit", "-s", "ours", "fix")
			return nil
		},
		"by a merge that leaves out what conflicts": func(w *world, _ []string) []string {
			w.commitFiles("a", "something else")
			w.git("merge", "--no-edit", "-X", "ours", "fix")
			return nil
		},
		"squashed": func(w *world, _ []string) []string {
			w.git("merge", "--squash", "fix")
			return []string{w.commit("Squashed")}
		},
		"in picks far apart": func(w *world, parts []string) (carriers []string) {
			for _, part := range parts {
				w.git("cherry-pick", part)
				carriers = append(carriers, w.git("rev-parse", "HEAD"))
				w.commitFiles("other", part)
			}
			return carriers
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, h, parts := withFix(t)
			h.Commit = parts[1]
			want := merge(w, parts)
			head, m := w.commitFiles("later", "1"), w.mirror(w.builder(Config{}))
			for _, commit := range []string{head, h.Commit} {
				if err := m.obtain(t.Context(), w.service.Source, commit); err != nil {
					t.Fatal(err)
				}
			}
			if got, err := m.findCarriers(t.Context(), h, head); err != nil || !slices.Equal(got, want) {
				t.Errorf("got %v, %v; want %v", got, err, want)
			}
		})
	}
}

func TestOnlyABranchOrTagOnTopOfWhatHostsRunIsAHotfix(t *testing.T) {
	w, h, parts := withFix(t)
	w.git("tag", "-a", "-m", "A tag", "v1", "fix")
	w.git("tag", "both", "fix")
	w.git("branch", "both", "fix")
	w.git("update-ref", "refs/pull/1/head", "fix")
	b := w.builder(Config{})
	b.pollDir = t.TempDir()
	fetch := func(ref, onTopOf string) (*api.HotfixReport, error) {
		report := &api.HotfixReport{}
		return report, b.fetchHotfix(t.Context(), w.service.Source, &api.Hotfix{Ref: ref, OnTopOf: onTopOf, From: onTopOf, Live: onTopOf}, report)
	}
	for _, ref := range []string{"fix", "v1", "refs/tags/both"} {
		if got, err := fetch(ref, h.OnTopOf); err != nil || got.Commit != parts[1] || got.Base != h.OnTopOf || got.From != h.OnTopOf || !got.OnTop {
			t.Errorf("%s gives %v, %v", ref, got, err)
		}
	}
	if got, err := fetch("fix", w.git("rev-parse", "main")); err != nil || got.OnTop || !got.BaseIsLive {
		t.Errorf("a ref that is behind the hosts gives %v, %v", got, err)
	}
	for ref, want := range map[string]string{
		"typo": "no branch or tag", "refs/pull/1/head": "no branch or tag", "both": "both a branch and a tag", "main": "ship --commit",
	} {
		_, err := fetch(ref, w.git("rev-parse", "main"))
		if failure, _ := commitFailure(err); !strings.Contains(failure, want) {
			t.Errorf("%s gives %v, and not %q", ref, err, want)
		}
	}
}
