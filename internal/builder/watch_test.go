package builder

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestABacklogOfLargeCommitsIsReportedInParts(t *testing.T) {
	w := newRevertWorld(t)
	w.report()
	message := filepath.Join(t.TempDir(), "message")
	for _, lines := range append(slices.Repeat([]int{maxReverts}, 40), 30_000) {
		os.WriteFile(message, []byte("Revert\n\n"+strings.Repeat("This reverts commit "+strings.Repeat("a", 64)+".\n", lines)), 0o644)
		w.git("commit", "--allow-empty", "-F", message)
	}
	if last := w.change("b.txt", "last"); w.report().Id != last || len(w.line) != 43 {
		t.Errorf("the controllers know %d commits", len(w.line))
	}
}

func TestABuilderReportsThatItsCommitsAreRefused(t *testing.T) {
	w := newRevertWorld(t)
	w.full = true
	b := w.builder(Config{})
	var running sync.WaitGroup
	running.Go(func() { b.followServices(t.Context()) })
	t.Cleanup(running.Wait)
	w.until("the refusal", func() bool { return strings.Contains(b.branches().Unreadable["web"], "too much") })
	w.until("the refusal to end", func() bool { w.full = false; return len(w.line) > 0 && len(b.branches().Unreadable) == 0 })
}

func (w revertWorld) expectKnown(want string) {
	w.t.Helper()
	w.git("push", "--force", "origin", "HEAD:main")
	w.git("-C", w.origin, "gc", "--quiet", "--prune=now")
	w.report()
	var got []string
	for _, c := range w.line {
		got = append(got, c.Subject)
	}
	if got := strings.Join(got, " "); got != want {
		w.t.Fatalf("the controllers know %q, want %q", got, want)
	}
}

func TestAForcePushDropsOnlyWhatItTakesOffTheBranch(t *testing.T) {
	w := newRevertWorld(t)
	w.expectKnown("sound")
	w.commit("a")
	w.commit("doomed")
	w.expectKnown("sound a doomed")

	// The builder never had the commit that has gone, and cannot fetch it.
	w.git("reset", "--hard", "HEAD~")
	w.commit("b")
	w.commit("c")
	w.expectKnown("sound a b c")

	// The branch goes back to a merge whose first parent the controllers do not know.
	w.git("checkout", "-b", "behind", "HEAD~")
	w.commit("mine")
	w.git("merge", "main", "-m", "pull")
	w.commit("mistake")
	w.expectKnown("sound a b c pull mistake")
	w.git("reset", "--hard", "HEAD~")
	w.expectKnown("sound a b c pull")

	// The branch goes back to a commit that was dropped, and that only a merge had brought in again.
	dropped := w.commit("dropped")
	w.expectKnown("sound a b c pull dropped")
	w.git("reset", "--hard", "HEAD~")
	w.commit("instead")
	w.expectKnown("sound a b c pull instead")
	w.git("merge", dropped, "-m", "back")
	w.expectKnown("sound a b c pull instead back")
	w.git("reset", "--hard", dropped)
	w.commit("next")
	w.expectKnown("sound a b c pull dropped next")
}

func TestARepositoryWithSHA256IsFollowedBuiltAndReverted(t *testing.T) {
	w := revertWorld{newWorld(t), t.TempDir()}
	os.RemoveAll(filepath.Join(w.repo, ".git"))
	w.git("init", "--object-format=sha256", "-b", "main")
	w.git("init", "--object-format=sha256", "--bare", "-b", "main", w.origin)
	w.git("remote", "add", "origin", w.origin)
	w.service.Source.Repository = w.origin
	w.write("build", "cp a.txt out")
	first := w.change("a.txt", "sound")
	if got := w.outcome(w.builder(Config{}), w.report().Id); got != "built: sound" || len(first) != 64 {
		t.Fatal(got)
	}
	culprit := w.change("b.txt", "bad")
	w.revert(culprit)
	w.expectBranch("sound", culprit)
}

func TestAFetchThatHangsIsGivenUp(t *testing.T) {
	w := newRevertWorld(t)
	m, release := w.builder(Config{}).mirror(w.service.Source.Repository)
	defer release()
	if _, err := m.fetch(t.Context(), w.service.Source); err != nil {
		t.Fatal(err)
	}
	w.git("-C", m.dir, "config", "protocol.ext.allow", "always")
	hanging := &api.Source{Repository: "ext::sleep 600", Branch: "main"}
	m.stallAfter = 50 * time.Millisecond
	if _, err := m.fetch(t.Context(), hanging); !errors.Is(err, errStalled) || m.patience != 2*m.stallAfter {
		t.Fatalf("the fetch gave %v, and the next will wait for %v", err, m.patience)
	}

	// Nothing else waits for a fetch that has more patience.
	m.patience = time.Hour
	ctx, cancel := context.WithCancel(t.Context())
	var fetching sync.WaitGroup
	fetching.Go(func() { m.fetch(ctx, hanging) })
	w.until("the fetch", func() bool { return m.fetching.silence() > 0 })
	if err := m.obtain(t.Context(), w.service.Source, w.change("b.txt", "new")); !errors.Is(err, errStalled) {
		t.Errorf("waiting for it gave %v", err)
	}
	cancel()
	fetching.Wait()
	m.stallAfter = 0
	if _, err := m.fetch(t.Context(), w.service.Source); err != nil {
		t.Error(err)
	}
}

// A power cut can leave the newest objects as empty files.
func TestAMirrorWithEmptyObjectsIsReplacedWhateverUsesIt(t *testing.T) {
	for name, use := range map[string]func(w revertWorld, b *builder, commit string) bool{
		"a build": func(w revertWorld, b *builder, commit string) bool { return w.outcome(b, commit) == "built: sound new" },
		"a revert": func(w revertWorld, b *builder, commit string) bool {
			return b.runRevert(w.t.Context(), w.job(commit)) == nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newRevertWorld(t)
			b := w.builder(Config{})
			commit := w.change("b.txt", "new")
			w.outcome(b, commit)
			object := filepath.Join(w.mirror(b).dir, "objects", commit[:2], commit[2:])
			if err := errors.Join(os.Remove(object), os.WriteFile(object, nil, 0o444)); err != nil {
				t.Fatal(err)
			}
			for range maxMirrorFailures + 1 {
				if use(w, b, commit) {
					return
				}
			}
			t.Error("it still fails")
		})
	}
}

func TestACommitThatCannotBeCheckedOutHasFailed(t *testing.T) {
	w := newRevertWorld(t)
	b := w.builder(Config{})
	blob := w.git("rev-parse", "HEAD:a.txt")
	for _, name := range []string{strings.Repeat("設", 90), ".git"} {
		var tree strings.Builder
		script := fmt.Sprintf(`{ git ls-tree main; printf '100644 blob %s\t%s\n'; } | git mktree`, blob, name)
		if err := self().run(t.Context(), w.repo, &tree, nil, "sh", "-c", script); err != nil {
			t.Fatal(err)
		}
		commit := w.git("commit-tree", "-p", "main", "-m", "odd", strings.TrimSpace(tree.String()))
		w.git("push", "--force", "origin", commit+":refs/heads/main")
		w.catchUp(b)
		if got := w.outcome(b, commit); !strings.HasPrefix(got, "blamed: the commit cannot be checked out") {
			t.Errorf("%s gave %q", name, got)
		}
		if w.revert(commit); w.git("-C", w.origin, "rev-parse", "main^{tree}") != w.git("rev-parse", "main^{tree}") {
			t.Errorf("%s was not reverted: %v", name, w.reverts)
		}
	}
}

func TestABuildWhoseMirrorIsReplacedMeanwhileBlamesNobody(t *testing.T) {
	w := newWorld(t)
	b := w.builder(Config{})
	m, release := b.mirror(w.service.Source.Repository)
	defer release()
	began, replaced := filepath.Join(t.TempDir(), "began"), filepath.Join(t.TempDir(), "replaced")
	commit := w.script(fmt.Sprintf("touch %s; until test -e %s; do sleep 0.05; done; git log -1 --format=format:sound > out", began, replaced))
	outcome := make(chan string)
	go func() { outcome <- w.outcome(b, commit) }()
	w.until("the build", func() bool { _, err := os.Stat(began); return err == nil })
	m.discard(t.Context())
	os.WriteFile(replaced, nil, 0o644)
	if first, second := <-outcome, w.outcome(b, commit); !strings.HasPrefix(first, "let go") || second != "built: sound" {
		t.Errorf("the build gave %q, and then %q", first, second)
	}
}

func TestABuilderSaysWhyItLetsACommitGo(t *testing.T) {
	w := newWorld(t)
	commit := w.script("kill -s KILL $$")
	w.line = []*api.Commit{{Id: commit}}
	b := w.builder(Config{})
	var running sync.WaitGroup
	running.Go(func() { b.work(t.Context()) })
	t.Cleanup(running.Wait)
	w.until("the setback", func() bool {
		last := b.branches().Setbacks["web"]
		return last.GetCommit() == commit && strings.Contains(last.Reason, "out of memory")
	})
	w.until("another try to end it", func() bool { clear(w.claimed); return len(b.branches().Setbacks) == 0 })
}

// The controllers believe a proposal's title of any commit that is not ignored.
func TestACommitOutsideThePathsIsIgnoredIfItCopiesBothAProposalsTitleAndARevertsLastLines(t *testing.T) {
	w := newRevertWorld(t)
	w.service.Source.Paths = []string{"ours.txt"}
	bad := w.change("ours.txt", "bad")
	w.report()
	w.write("theirs.txt", "new")
	w.commit(fleet.ProposalTitle(bad) + "bad\n\nFleetwave-Service: web\nFleetwave-Culprit: " + bad)
	w.git("push", "origin", "main")
	if c := w.report(); !c.Ignored {
		t.Errorf("it is reported as %v", c)
	}
}

func TestOnlyCommitsOutsideThePathsAreIgnored(t *testing.T) {
	w := newRevertWorld(t)
	w.service.Source.Paths = []string{"**.{py,html}", "lib/src", "!old*", "older.py"}
	w.report()
	os.Mkdir(filepath.Join(w.repo, "app"), 0o755)
	for file, want := range map[string]bool{"app/a.py": false, "app/a.js": true, "old.py": true, "older.py": false} {
		if w.change(file, file); w.report().Ignored != want {
			t.Errorf("a change of %s is ignored: %t", file, !want)
		}
	}
	w.git("update-index", "--add", "--cacheinfo", "160000,"+strings.Repeat("1", 40)+",lib")
	w.git("commit", "-m", "submodule")
	if w.git("push", "origin", "main"); w.report().Ignored {
		t.Error("a change of the submodule that has lib/src is ignored")
	}
}

func TestAShallowRepositoryIsNamedAsTheCause(t *testing.T) {
	w := newRevertWorld(t)
	w.change("b.txt", "second")
	shallow := filepath.Join(t.TempDir(), "shallow.git")
	w.git("clone", "--bare", "--depth=1", "file://"+w.origin, shallow)
	if err := w.pollAt(shallow, w.builder(Config{}), &watcher{}); !errors.Is(err, errShallow) {
		t.Errorf("the poll gave %v", err)
	}
}

func TestWithRunOnceAForcePushOutsideThePathsIsIgnored(t *testing.T) {
	w := newRevertWorld(t)
	w.service.Source.Paths, w.service.Run = []string{"migrations"}, &api.Run{Once: true}
	w.report()
	w.change("page.html", "a tpyo")
	w.report()
	w.git("commit", "--amend", "-m", "a typo")
	if w.git("push", "--force", "origin", "main"); !w.report().Ignored {
		t.Error("the amended commit is to be built, and so to run")
	}
}
