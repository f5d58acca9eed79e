package builder

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// overlayBuilder returns a builder that keeps sources, and gives each service a user.
func (w *world) overlayBuilder() *builder {
	b := w.isolatingBuilder(w.t.TempDir())
	if _, err := b.tryMounts(); err != nil {
		w.t.Skip(err)
	}
	return b
}

// inEachKindOfCheckout runs a test with every kind that this user can have.
func inEachKindOfCheckout(t *testing.T, test func(*world, *builder)) {
	t.Parallel()
	t.Run("plain", func(t *testing.T) {
		w := newWorld(t)
		w.service.Source.PlainCheckout = true
		test(w, w.strictestBuilder())
	})
	if os.Geteuid() != 0 {
		return
	}
	for name, overlays := range map[string]bool{"at one path": false, "under an overlay": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			b := w.overlayBuilder()
			b.can.overlays = overlays
			test(w, b)
		})
	}
}

func TestAnOutputMayBeMadeOfTheCommitsOwnFiles(t *testing.T) {
	inEachKindOfCheckout(t, func(w *world, b *builder) {
		w.commit("root")
		commit := w.commitFiles(files{"app/a": "a", "app/sub/b": "b", "app/link": "120000 a"})
		for _, c := range []struct{ command, output, want string }{
			{"true", "app/a", "a"},
			{"rm app/a; printf c > app/z", "app", "bc"},
			{"perl -e 'rename app, out or die $!'", "out", "ab"},
			{"ln -s $PWD/app out; ln -sf $PWD/app/a app/link", "out", "ab"},
			{"rm -r .git", ".", "ab"},
		} {
			w.service.Source.BuildCommand, w.service.Source.Output = c.command, c.output
			if got := w.outcome(b, commit); got != "built: "+c.want {
				w.t.Errorf("%q gave %q", c.command, got)
			}
		}
		if left, _ := filepath.Glob(filepath.Join(b.dir, "web", "job-*")); len(left) > 0 {
			w.t.Errorf("the jobs have left %q", left)
		}
	})
}

// meet waits until the builds of the commits named a and b have both come to it.
const meet = `mkdir -p ~/go; touch ~/go/$(cat name); until [ -e ~/go/a ] && [ -e ~/go/b ]; do sleep 0.02; done; `

func TestJobsThatRunAtOnceSeeTheirOwnFilesAtOnePath(t *testing.T) {
	w := newWorld(t)
	b := w.overlayBuilder()
	w.needsOwnNetwork(b)
	w.commit("root")
	w.service.Source.BuildCommand = meet + `echo $(pwd -P) $(cat name) > out`
	var jobs sync.WaitGroup
	for _, name := range []string{"a", "b"} {
		commit := w.commitFiles(files{"name": name})
		jobs.Go(func() {
			if got := w.buildAs(b, "web", commit); got != filepath.Join(b.dir, "web", "checkout-0")+" "+name {
				t.Errorf("job %s gave %q", name, got)
			}
		})
	}
	jobs.Wait()
}

// The command does what Bazel does.
func TestJobsWhoseToolKeepsItsWorkByPathNeverGetEachOthers(t *testing.T) {
	w := newWorld(t)
	b := w.overlayBuilder()
	w.commit("root")
	w.service.Source.BuildCommand = meet + `base=~/.cache/bazel/_bazel_nobody/$(pwd | cksum | tr -d ' '); mkdir -p $base; cp name $base/made
		echo >> ~/go/made; until [ $(($(wc -l < ~/go/made) % 2)) = 0 ]; do sleep 0.02; done; cp $base/made out`
	commits := map[string]string{"a": w.commitFiles(files{"name": "a"}), "b": w.commitFiles(files{"name": "b"})}
	for try := range 2 {
		var jobs sync.WaitGroup
		for name, commit := range commits {
			jobs.Go(func() {
				got := w.buildAs(b, "web", commit)
				if isRepeated := try == 0 && strings.Contains(got, "will be repeated"); got != name && !isRepeated {
					t.Errorf("try %d of job %s gave %q", try, name, got)
				}
			})
		}
		jobs.Wait()
	}
}

func TestJobsThatCouldReachEachOthersDaemonsShareNoPath(t *testing.T) {
	w := newWorld(t)
	b := w.builder(Config{})
	space, _ := b.workspace("web")
	for want := range 2 {
		a := attempt{builder: b, space: space, service: w.service, tree: new(checkout)}
		if a.choosePath(t.Context()); a.tree.number != want {
			t.Errorf("job %d got path %d", want, a.tree.number)
		}
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	if incremental := (attempt{builder: b, space: space, service: w.service, tree: new(checkout), reuse: new(reuse)}); incremental.choosePath(stopped) == nil {
		t.Error("an incremental build did not wait for the first path")
	}
}

func TestOnlyFilesThatDifferAreWrittenEvenForAnotherServiceOrASecondJob(t *testing.T) {
	w := newWorld(t)
	b := w.overlayBuilder()
	b.slowCheckout = -1
	w.commit("root")
	w.service.Source.BuildCommand = "stat -c %y same > out"
	first := w.buildAs(b, "web", w.commitFiles(files{"same": "text", "other": "1"}))
	if second := w.buildAs(b, "api", w.commitFiles(files{"same": "text", "other": "2"})); second != first || strings.HasPrefix(first, "failed") {
		t.Errorf("the file was written at %q, and at %q", first, second)
	}
	b.background.Wait()
	kept := func() int {
		copies, _ := filepath.Glob(filepath.Join(b.dir, "*", "sources-*", "tree", "same"))
		return len(copies)
	}
	if kept() != DefaultJobs {
		t.Errorf("%d trees are kept", kept())
	}
	w.service.Source.Branch = "another"
	if b.removeUnusedFolders(map[string]*api.GetServiceResponse{"web": {Service: w.service}}); kept() != 0 {
		t.Errorf("%d trees are kept of a branch that nobody follows", kept())
	}
}

// The manual advises against such a cache, but it was right while every file of every checkout was new.
func TestACacheThatGoesByTimeSeesEachChangeWhicheverTreeHadIt(t *testing.T) {
	w := newWorld(t)
	b := w.overlayBuilder()
	w.commit("root")
	w.service.Source.BuildCommand = `[ ~/made -nt source ] || { sleep 0.02; cp source ~/made; }; cp ~/made out`
	one, two := w.commitFiles(files{"source": "one"}), w.commitFiles(files{"source": "two"})
	w.expectOutcome(b, one, "built: one")
	sources := b.sourcesOf(w.mirror(b), "main")
	hasOne := sources.borrow()
	w.expectOutcome(b, two, "built: two")
	sources.giveBack(hasOne)
	w.expectOutcome(b, one, "built: one")
}

func TestDamageToKeptSourcesIsMendedAndBlamesNoCommit(t *testing.T) {
	w := newWorld(t)
	b := w.overlayBuilder()
	w.write("source", "sound")
	commit := w.script("cp source out")
	w.expectOutcome(b, commit, "built: sound")
	kept := filepath.Join(b.sourcesOf(w.mirror(b), "main").all[0].dir, "source")
	written, _ := os.Stat(kept)
	w.until("git's clock to move", func() bool { return time.Since(written.ModTime()) > 1100*time.Millisecond })
	w.expectOutcome(b, commit, "built: sound")
	os.WriteFile(kept, []byte("wrong"), 0o644)
	os.Chtimes(kept, time.Time{}, written.ModTime())
	w.expectOutcome(b, commit, "built: sound")
	for _, name := range []string{"source", ".git/index", ".git/HEAD"} {
		os.WriteFile(filepath.Join(b.sourcesOf(w.mirror(b), "main").all[0].dir, name), nil, 0o644)
		w.expectOutcome(b, commit, "built: sound")
	}
}

func TestABuilderWhoseFoldersAreDeletedUnderItRecovers(t *testing.T) {
	w := newWorld(t)
	b, commit := w.strictestBuilder(), w.script("echo sound > out")
	w.expectOutcome(b, commit, "built: sound")
	names, _ := b.folders()
	for _, name := range append(names, trashName) {
		removeTree(filepath.Join(b.dir, name))
	}
	if got := w.outcome(b, commit); strings.HasPrefix(got, "blamed") {
		t.Error(got)
	}
	w.outcome(b, commit)
	w.expectOutcome(b, commit, "built: sound")
}
