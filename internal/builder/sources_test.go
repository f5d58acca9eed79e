package builder

import (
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

// overlayBuilder returns a builder that keeps sources, and gives each service a user.
func (w *world) overlayBuilder() *builder {
	b := w.isolatingBuilder(w.t.TempDir())
	if !b.can.overlays {
		w.t.Skip("needs overlays")
	}
	return b
}

// commitFiles commits names and their texts. A text that begins with an arrow makes a symlink, and an empty one deletes.
func (w *world) commitFiles(files ...string) string {
	for pair := range slices.Chunk(files, 2) {
		path := filepath.Join(w.repo, pair[0])
		os.RemoveAll(path)
		os.MkdirAll(filepath.Dir(path), 0o755)
		if target, isLink := strings.CutPrefix(pair[1], "->"); isLink {
			os.Symlink(target, path)
		} else if pair[1] != "" {
			w.write(pair[0], pair[1])
		}
	}
	return w.commit("files")
}

// inEachKindOfCheckout runs a test with every kind that this user can have.
func inEachKindOfCheckout(t *testing.T, test func(*world, *builder)) {
	t.Parallel()
	t.Run("plain", func(t *testing.T) {
		w := newWorld(t)
		w.service.Source.PlainCheckout = true
		test(w, w.builder(Config{}))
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
		commit := w.commitFiles("app/a", "a", "app/sub/b", "b", "app/link", "->a")
		for _, c := range []struct{ command, output, want string }{
			{"true", "app/a", "a"},
			{"rm app/a; printf c > app/z", "app", "bc"},
			{"perl -e 'rename app, out or die $!'", "out", "ab"},
			{"ln -s $PWD/app out; ln -sf $PWD/app/a app/link", "out", "ab"},
			{"ln -s app/a out", "out", "a"},
			{"rm -r .git .gitignore", ".", "ab"},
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
	w.service.Source.BuildCommand = meet + `echo $(pwd -P) $(cat name) > out`
	var jobs sync.WaitGroup
	for _, name := range []string{"a", "b"} {
		commit := w.commitFiles("name", name)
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
	w.service.Source.BuildCommand = meet + `base=~/.cache/bazel/_bazel_nobody/$(pwd | cksum | tr -d ' '); mkdir -p $base; cp name $base/made
		echo >> ~/go/made; until [ $(($(wc -l < ~/go/made) % 2)) = 0 ]; do sleep 0.02; done; cp $base/made out`
	commits := map[string]string{"a": w.commitFiles("name", "a"), "b": w.commitFiles("name", "b")}
	for try := range 2 { // The first time nothing shows that they may not share a path.
		var jobs sync.WaitGroup
		for name, commit := range commits {
			jobs.Go(func() {
				if got := w.buildAs(b, "web", commit); got != name {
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
	for _, want := range []string{"checkout-0", "checkout-1"} {
		a := attempt{builder: b, space: space, service: w.service, place: new(place)}
		if a.takePath(); filepath.Base(a.place.dir) != want {
			t.Errorf("a job got %s, want %s", a.place.dir, want)
		}
	}
}

// Each commit is built after each other, whose build has spoilt all that it could reach.
func TestAKeptTreeIsJustWhatANewCheckoutWouldBe(t *testing.T) {
	w := newWorld(t)
	b := w.overlayBuilder()
	w.service.Source.BuildCommand = `listed=$(git status --porcelain --ignored; git diff-index HEAD; git tag; git remote
		find . -name .git -prune -o -printf '%p %y %m %l\n' -type f -exec cksum {} + | sort)
		git tag spoilt; git remote add spoilt /; echo '* eol=crlf' | install -D /dev/stdin .git/info/attributes
		find . -name .git -prune -o -type f -exec sed -i s/t/T/ {} +; mkdir -p cache; echo "$listed" > out`
	commits := []string{
		w.commitFiles("a", "text\n", "dir/b", "text\n", "dir/deep/c", "text\n", "link", "->dir"),
		w.commitFiles("a", "", "a/inside", "text\n", "dir/deep", "->../a", "link", "", "link/b", "other\n"),
		w.commitFiles("dir/.gitattributes", "b eol=crlf\n", "a", ""),
		w.commitFiles(".gitattributes", "link/b eol=crlf\n"),
	}
	w.service.Source.PlainCheckout = true
	var want []string
	for _, commit := range commits {
		want = append(want, w.outcome(b, commit))
	}
	w.service.Source.PlainCheckout = false
	for _, i := range []int{0, 1, 2, 0, 2, 1, 0, 3, 2} {
		got := w.outcome(b, commits[i])
		if got != want[i] || !strings.HasPrefix(got, "built: .") {
			t.Errorf("commit %d gave\n%s\nwant\n%s", i, got, want[i])
		}
	}
}

func TestASubmoduleOrAFileOfLFSThatIsAddedToAKeptTreeIsNoticed(t *testing.T) {
	w := newWorld(t)
	b := w.overlayBuilder()
	plain := w.script("echo sound > out")
	w.expectOutcome(b, plain, "built: sound")
	withLFS := w.commitFiles("art/.gitattributes", "*.png filter=lfs\n", "art/a.png", pointerTo("picture"))
	w.expectOutcome(b, withLFS, "blamed: "+fleet.CheckoutIncomplete)
	w.expectOutcome(b, plain, "built: sound")
	w.git("rm", "-r", "art")
	w.git("update-index", "--add", "--cacheinfo", "160000,"+plain+",lib")
	w.git("commit", "-m", "submodule")
	w.expectOutcome(b, w.git("rev-parse", "HEAD"), "blamed: "+fleet.CheckoutIncomplete)
}

func TestAPlainCheckoutIsSeenFromOutside(t *testing.T) {
	w := newWorld(t)
	b := w.overlayBuilder()
	w.service.Source.PlainCheckout = true
	commit := w.script(`echo sound > out; echo "in $PWD"; until test -e finish; do sleep 0.02; done`)
	var building sync.WaitGroup
	defer building.Wait()
	building.Go(func() { w.expectOutcome(b, commit, "built: sound") })
	var dir string
	w.until("the build", func() bool { n, _ := fmt.Sscanf(w.logs.String(), "in %s\n", &dir); return n == 1 })
	os.WriteFile(filepath.Join(dir, "finish"), nil, 0o644)
}

func TestABuildThatNeedsAHardLinkFromItsHomeGetsAPlainCheckout(t *testing.T) {
	w := newWorld(t)
	b := w.overlayBuilder()
	w.expectOutcome(b, w.script("echo Invalid cross-device link; false"), "blamed: the build command failed")
	w.expectOutcome(b, w.script("basename $PWD > out"), "built: checkout-0")
	linking := w.script("echo -n x >> ~/tries; ln ~/tries linked; echo $(cat linked). > out")
	w.expectOutcome(b, linking, "built: xx.")
	w.expectOutcome(b, linking, "built: xxx.")
}

func TestABuildCannotWriteToKeptSources(t *testing.T) {
	w := newWorld(t)
	b := w.overlayBuilder()
	b.users.namespaces = false // They would hide a mistake in the view.
	tries := fmt.Sprintf("set +e; ls %s | grep -c sources- > out; find %[1]s -writable >> out 2> /dev/null; true", w.mirror(b).folder())
	if got := w.outcome(b, w.script(tries)); got != "built: 1" {
		t.Errorf("the build found %q", got)
	}
}

func TestOnlyFilesThatDifferAreWrittenEvenForAnotherServiceOrASecondJob(t *testing.T) {
	w := newWorld(t)
	b := w.overlayBuilder()
	b.largeTree = 1
	w.service.Source.BuildCommand = "stat -c %y same > out"
	first := w.buildAs(b, "web", w.commitFiles("same", "text", "other", "1"))
	if second := w.buildAs(b, "api", w.commitFiles("same", "text", "other", "2")); second != first || strings.HasPrefix(first, "failed") {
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
	w.service.Source.BuildCommand = `[ ~/made -nt source ] || { sleep 0.02; cp source ~/made; }; cp ~/made out`
	one, two := w.commitFiles("source", "one"), w.commitFiles("source", "two")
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
	b, commit := w.builder(Config{}), w.script("echo sound > out")
	w.expectOutcome(b, commit, "built: sound")
	for _, dir := range []string{filepath.Join(b.dir, "web"), w.mirror(b).folder(), b.trash.dir} {
		removeTree(dir)
	}
	if got := w.outcome(b, commit); strings.HasPrefix(got, "blamed") {
		t.Error(got)
	}
	w.outcome(b, commit)
	w.expectOutcome(b, commit, "built: sound")
}
