package builder

import (
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestARefLeavesNothingForAnotherBuild(t *testing.T) {
	w := newWorld(t)
	base := w.script("echo branch > out")
	w.git("checkout", "-b", "pull")
	pull := w.script(`case $HOME in */web+*) ls $HOME > out; touch $HOME/poison; echo own >> out;; esac`)
	w.git("tag", "-a", "-m", "v1", "v1")
	w.git("tag", "both")
	w.git("branch", "both")
	w.git("checkout", "--orphan", "stranger")
	w.commit("unrelated")
	w.git("checkout", "main")
	w.commit("later")
	b := w.builder(Config{})
	for ref, want := range map[string]string{
		"pull": "", "refs/heads/pull": "", "v1": "", pull: "",
		"both": "give the full name", "missing": "has no branch", "stranger": "no commit in common", strings.Repeat("a", 40): "does not give out",
	} {
		result, err := b.runClaim(t.Context(), &api.ClaimCommitResponse{Service: w.service, Commit: &api.Commit{}, Tree: &api.Tree{Ref: ref}})
		switch {
		case err != nil || !strings.Contains(result.Failure, want):
			t.Errorf("%s gave %v, %v", ref, result, err)
		case want == "" && (result.RefCommit != pull || result.Base != base || w.builds[result.Build] != "own"):
			t.Errorf("%s gave %v, with %q", ref, result, w.builds[result.Build])
		}
	}
}

func TestAPinsChangeIsFoundHoweverItIsMerged(t *testing.T) {
	for how, merge := range map[string][]string{
		"merge": {"merge", "fix"}, "squash": {"merge", "--squash", "fix"}, "picks": {"cherry-pick", "fix~", "fix"}, "half": {"cherry-pick", "-x", "fix"},
	} {
		t.Run(how, func(t *testing.T) {
			w := newWorld(t)
			pin := &api.Pin{Base: &api.Tree{Commit: w.commit("base")}}
			w.git("checkout", "-b", "fix")
			for _, file := range []string{"a", "b"} {
				w.write(file, "fixed\n")
				pin.RefCommit = w.commit(file)
			}
			w.git("checkout", "main")
			w.write("other", "")
			w.commit("other")
			if w.git(merge...); how == "squash" {
				w.commit("squashed")
			}
			want := w.git("rev-parse", "HEAD")
			if how == "half" {
				want = ""
			}
			w.write("b", "changed again\n")
			head := w.commit("later")
			m := w.mirror(w.builder(Config{}))
			if got, err := m.findMerge(t.Context(), w.service.Source, pin, "", head); got != want || err != nil {
				t.Errorf("found %q in place of %q: %v", got, want, err)
			}
			if got, err := m.findMerge(t.Context(), w.service.Source, pin, want, head); got != "" || err != nil {
				t.Errorf("found it again in %q: %v", got, err)
			}
		})
	}
}

func TestEveryPartOfAPinsChangeIsFound(t *testing.T) {
	const middle = "1\n2\n3\n4\n"
	w := newWorld(t)
	w.write("a", "top\n"+middle+"bottom\n")
	pin := &api.Pin{Base: &api.Tree{Commit: w.commit("base")}}
	w.git("checkout", "-b", "fix")
	w.write("a", "fixed\n"+middle+"bottom\n")
	w.commit("first")
	w.write("b", "fixed\n")
	pin.RefCommit = w.commit("last")
	w.git("checkout", "main")
	w.write("a", "top\n"+middle+"changed\n")
	w.commit("another change to the same file")
	w.git("cherry-pick", "fix~")
	first := w.git("rev-parse", "HEAD")
	w.write("other", "")
	w.commit("other")
	w.git("cherry-pick", "fix")

	m := w.mirror(w.builder(Config{}))
	merge, err := m.findMerge(t.Context(), w.service.Source, pin, "", w.git("rev-parse", "HEAD"))
	if err != nil {
		t.Fatal(err)
	}
	if parts, err := m.findParts(t.Context(), pin, merge); err != nil || !slices.Equal(parts, []string{first}) {
		t.Errorf("found %q in place of %q: %v", parts, first, err)
	}
}

func TestARefThatFailsVerificationTwiceIsBlamed(t *testing.T) {
	w := newWorld(t)
	w.service.Source.VerifyCommand = "false"
	commit := w.script("echo rot > out")
	b := w.builder(Config{})
	job := &api.ClaimCommitResponse{Service: w.service, Commit: &api.Commit{}, Tree: &api.Tree{Ref: commit}}
	if result, err := b.runClaim(t.Context(), job); err == nil {
		t.Errorf("the first try gave %v", result)
	}
	if result, err := b.runClaim(t.Context(), job); !strings.Contains(result.GetFailure(), "source.verify refused") {
		t.Errorf("the second try gave %v, %v", result, err)
	}
	if got := w.outcome(b, commit); !strings.HasPrefix(got, "let go") {
		t.Errorf("the branch's own first try gave %q", got)
	}
}
