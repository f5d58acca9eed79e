package builder

import (
	"errors"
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

func TestToMergeAHotfixKeepsTheCommitsThatHostsLack(t *testing.T) {
	w := newWorld(t)
	before := w.commitFiles("a", "1")
	held := w.commitFiles("risky", "1")
	live := w.commitFiles("other", "1")
	w.git("tag", "v2")
	b := w.builder(Config{})
	b.pollDir = t.TempDir()
	m := w.mirror(b)
	made, err := m.without(t.Context(), w.service.Source, live, []*api.Change{{Commit: held, Before: before}})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := m.git(t.Context(), "update-ref", "refs/made", made); err != nil {
		t.Fatal(err)
	}
	w.git("fetch", m.dir, "refs/made")
	w.git("checkout", "-b", "fix", made)
	fix := w.commitFiles("a", "fixed")

	h, report := &api.Hotfix{Ref: "fix", OnTopOf: made, From: made, Live: live}, &api.HotfixReport{}
	if err := b.fetchHotfix(t.Context(), w.service.Source, h, report); err != nil || report.Base != live || report.From != made || !report.OnTop {
		t.Errorf("the ref gives %v, %v", report, err)
	}
	w.git("checkout", "main")
	w.git("merge", "--no-edit", "fix")
	if files := w.git("ls-files"); !strings.Contains(files, "risky") {
		t.Errorf("the branch is left with %q", files)
	}
	merge := w.git("rev-parse", "HEAD")
	if err := m.obtain(t.Context(), w.service.Source, merge); err != nil {
		t.Fatal(err)
	}
	h.Commit = fix
	if got, err := m.findCarriers(t.Context(), h, merge); err != nil || !slices.Equal(got, []string{merge}) {
		t.Errorf("its carriers are %v, %v", got, err)
	}

	c := checkout{dir: t.TempDir(), mirror: m, account: self()}
	if err := errors.Join(c.initialize(t.Context(), "sha1", false, ""), c.writeFiles(t.Context(), made)); err != nil {
		t.Fatal(err)
	}
	if got, err := c.preparer().git(t.Context(), c.dir, "log", "-2", "--format=%H"); err != nil || got != made+"\n"+live {
		t.Errorf("a build sees the history %q, %v", got, err)
	}
}
