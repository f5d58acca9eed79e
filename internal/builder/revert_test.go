package builder

import (
	"fmt"
	"net/http"
	"net/http/cgi"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// A revertWorld is a world whose working copy pushes to a bare repository, as developers do.
type revertWorld struct {
	*world
	origin string
}

func newRevertWorld(t *testing.T) revertWorld {
	w := revertWorld{newWorld(t), t.TempDir()}
	w.git("init", "--bare", "-b", "main", w.origin)
	w.git("remote", "add", "origin", w.origin)
	w.service.Source.Repository = w.origin
	w.write("build", "cat *.txt | xargs > out")
	w.change("a.txt", "sound")
	return w
}

// change commits and pushes one file.
func (w revertWorld) change(file, text string) string {
	w.write(file, text+"\n")
	id := w.commit(text)
	w.git("push", "origin", "main")
	return id
}

func (w revertWorld) job(culprit string) *api.RevertJob {
	change := &api.Change{Commit: culprit, Before: w.git("rev-parse", culprit+"^")}
	return &api.RevertJob{Service: w.service, Culprit: change, Because: "it crashed", ProvedBy: []string{"h1", "h2"}}
}

// handOut gives a job to a new builder.
func (w revertWorld) handOut(job *api.RevertJob) error {
	return w.builder(Config{}).runRevert(w.t.Context(), job)
}

// revert has a new builder revert a culprit, and returns what it told the controllers.
func (w revertWorld) revert(culprit string) *api.FinishRevertRequest {
	w.t.Helper()
	if err := w.handOut(w.job(culprit)); err != nil {
		w.t.Fatal(err)
	}
	return w.reverts[len(w.reverts)-1]
}

// expectBranch checks the contents of the branch's files, and which commits its newest says it reverts.
func (w revertWorld) expectBranch(contents string, reverted ...string) {
	w.t.Helper()
	w.git("pull", "--ff-only", "origin", "main")
	got := strings.Join(strings.Fields(w.git("grep", "-h", ".", "--", "*.txt")), " ")
	if named := revertedIn(w.git("log", "-1", "--format=%b")); got != contents || !slices.Equal(named, reverted) {
		w.t.Fatalf("the branch has %q and reverts %v, want %q and %v", got, named, contents, reverted)
	}
}

func TestRacingBuildersPushOneRevert(t *testing.T) {
	w := newRevertWorld(t)
	culprit := w.change("b.txt", "bad")
	later := w.change("c.txt", "later")
	job := w.job(culprit)
	var builders sync.WaitGroup
	for range 4 {
		b := w.builder(Config{})
		builders.Go(func() { b.runRevert(t.Context(), job) })
	}
	builders.Wait()
	again := w.revert(culprit) // as after a crash, or under a new leader

	w.expectBranch("sound later", culprit)
	if w.git("rev-parse", "HEAD^") != later || again.Commit != w.git("rev-parse", "HEAD") {
		t.Errorf("the last builder reported %v, and the branch is:\n%s", again, w.git("log", "--oneline"))
	}
	if head := w.line[len(w.line)-1]; !slices.Equal(head.Reverts, []string{culprit}) {
		t.Errorf("the controllers were told of %v", head)
	}
}

func TestOnlyTheCommitsThatConflictAreRevertedWithAMerge(t *testing.T) {
	w := newRevertWorld(t)
	w.git("checkout", "-b", "topic")
	w.write("b.txt", "bad\n")
	w.commit("bad")
	w.git("checkout", "main")
	w.change("c.txt", "before")
	w.git("merge", "--no-ff", "topic")
	culprit := w.git("rev-parse", "HEAD")
	w.write("d.txt", "dependent\n")
	conflicts := w.change("b.txt", "worse")
	w.change("e.txt", "innocent")
	conflictsInTurn := w.change("d.txt", "more")

	w.revert(culprit)
	w.expectBranch("sound before innocent", culprit, conflicts, conflictsInTurn)
	if message := w.git("log", "-1", "--format=%B"); !strings.Contains(message, "worse (Ada)") || !strings.Contains(message, "h1, h2") {
		t.Errorf("the message is:\n%s", message)
	}
}

// After a careless `git pull`, the branch's earlier commits are the merge's second parent.
func TestRevertingACarelessMergeKeepsWhatWasOnTheBranch(t *testing.T) {
	w := newRevertWorld(t)
	before := w.change("c.txt", "theirs")
	w.git("reset", "--hard", "HEAD^")
	w.write("b.txt", "bad\n")
	w.commit("bad")
	w.git("pull", "--no-rebase", "--no-edit", "origin", "main")
	w.git("push", "origin", "main")
	job := w.job(w.git("rev-parse", "HEAD"))
	job.Culprit.Before = before
	if err := w.builder(Config{}).runRevert(t.Context(), job); err != nil {
		t.Fatal(err)
	}
	w.expectBranch("sound theirs", job.Culprit.Commit)
}

func TestARevertNeverOverridesANewerPush(t *testing.T) {
	t.Run("of a new commit", func(t *testing.T) {
		w := newRevertWorld(t)
		culprit := w.change("b.txt", "bad")
		w.onExtend = func() { w.change("c.txt", "newer") }
		w.revert(culprit)
		w.expectBranch("sound newer", culprit)
	})
	t.Run("that removes a commit, where git's hooks are turned off", func(t *testing.T) {
		w := newRevertWorld(t)
		culprit := w.change("b.txt", "bad")
		w.change("c.txt", "secret")
		b := w.builder(Config{})
		w.onExtend = func() {
			w.git("-C", w.mirror(b).dir, "config", "core.hooksPath", "/dev/null")
			w.git("reset", "--hard", culprit)
			w.git("push", "--force", "origin", "main")
		}
		if err := b.runRevert(t.Context(), w.job(culprit)); err != nil {
			t.Fatal(err)
		}
		w.expectBranch("sound", culprit)
	})
	t.Run("that removes a commit", func(t *testing.T) {
		w := newRevertWorld(t)
		culprit := w.change("b.txt", "bad")
		w.change("c.txt", "secret")
		w.onExtend = func() {
			w.git("reset", "--hard", culprit)
			w.git("push", "--force", "origin", "main")
		}
		w.revert(culprit)
		w.expectBranch("sound", culprit)
	})
}

func TestNothingIsPushedOnceTheRevertIsNoLongerWanted(t *testing.T) {
	w := newRevertWorld(t)
	job := w.job(w.change("b.txt", "bad"))
	w.lost = true
	if err := w.builder(Config{}).runRevert(t.Context(), job); err == nil || w.reverts != nil {
		t.Errorf("the error is %v, and the controllers were told %v", err, w.reverts)
	}
	w.expectBranch("sound bad")
}

func TestARefusedRevertSaysWhy(t *testing.T) {
	for want, obstruct := range map[string]func(revertWorld){
		"main is protected": func(w revertWorld) {
			os.WriteFile(filepath.Join(w.origin, "hooks", "pre-receive"), []byte("#!/bin/sh\necho main is protected: could not resolve a ticket; exit 1"), 0o755)
		},
		"put it on every builder": func(w revertWorld) { w.service.Source.PushCredential = filepath.Join(w.origin, "missing") },
		"could read it":           func(w revertWorld) { w.service.Source.PushCredential = filepath.Join(w.origin, "HEAD") },
	} {
		t.Run(want, func(t *testing.T) {
			w := newRevertWorld(t)
			culprit := w.change("b.txt", "bad")
			obstruct(w)
			if result := w.revert(culprit); !strings.Contains(result.Refusal, want) {
				t.Errorf("the controllers were told %v", result)
			}
			w.expectBranch("sound bad")
		})
	}
}

func TestACommitIsBuiltWithoutWhatWasReverted(t *testing.T) {
	w := newRevertWorld(t)
	culprit := w.change("b.txt", "bad")
	b := w.builder(Config{})
	build := func(commit string) *api.FinishCommitRequest {
		job := &api.ClaimCommitResponse{Service: w.service, Commit: &api.Commit{Id: commit}, LeaveOut: []*api.Change{w.job(culprit).Culprit}}
		result, err := b.runClaim(t.Context(), job)
		if err != nil {
			t.Fatal(err)
		}
		b.workspaces["web"].setBackgroundTask(nil)
		return result
	}
	if result := build(w.change("c.txt", "later")); w.builds[result.Build] != "sound later" {
		t.Errorf("the result is %v, which holds %q", result, w.builds[result.Build])
	}
	if result := build(w.change("b.txt", "worse")); !result.Conflicts || result.Failure != "" {
		t.Errorf("for a commit that conflicts, the result is %v", result)
	}
}

func TestCommitsOutsideThePathsAreIgnored(t *testing.T) {
	w := newRevertWorld(t)
	w.service.Source.Paths = []string{"web", "*.mod", "!**/*.md"}
	b := w.builder(Config{})
	m, release := b.mirror(w.service.Source.Repository)
	defer release()
	var got []bool
	for i, file := range []string{"first", "web/deep/main.go", "api/main.go", "web/deep/README.md", "go.mod", "api/go.mod"} {
		os.MkdirAll(filepath.Join(w.repo, filepath.Dir(file)), 0o755)
		w.change(file, fmt.Sprint(i))
		if err := b.poll(t.Context(), &watcher{service: "web", source: w.service.Source}, m); err != nil {
			t.Fatal(err)
		}
		got = append(got, w.line[i].Ignored)
	}
	if want := []bool{false, false, true, true, false, true}; !slices.Equal(got, want) {
		t.Errorf("ignored: %v, want %v", got, want)
	}
}

func TestARevertIsPushedWithACredentialThatNoBuildCanRead(t *testing.T) {
	w := newRevertWorld(t)
	backend := w.httpBackend()
	server := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, req *http.Request) {
		if _, token, _ := req.BasicAuth(); strings.Contains(req.URL.String(), "receive-pack") && token != "s3cret" {
			answer.Header().Set("WWW-Authenticate", `Basic realm="git"`)
			answer.WriteHeader(http.StatusUnauthorized)
			return
		}
		backend.ServeHTTP(answer, req)
	}))
	defer server.Close()
	data := t.TempDir()
	b, src := w.isolatingBuilder(data), w.service.Source
	src.Repository = server.URL
	job := w.job(w.change("b.txt", "bad"))
	revert := func() *api.FinishRevertRequest {
		if err := b.runRevert(t.Context(), job); err != nil {
			t.Fatal(err)
		}
		return w.reverts[len(w.reverts)-1]
	}
	if result := revert(); !strings.Contains(result.Refusal, "set source.push_credential") {
		t.Errorf("without a credential: %v", result)
	}
	// The file is in the one folder of the builder's that builds can see.
	src.PushCredential = filepath.Join(data, "services", "web", "token")
	w.buildAs(b, "web", job.Culprit.Commit) // That makes the folder.
	os.WriteFile(src.PushCredential, []byte("s3cret\n"), 0o644)
	if result := revert(); !strings.Contains(result.Refusal, "mode 0600") {
		t.Errorf("with a credential that everybody can read: %v", result)
	}
	os.Chmod(src.PushCredential, 0o600)
	revert()
	w.expectBranch("sound", job.Culprit.Commit)

	spy := w.change("build", "set +e; (ls ..; env; cat ../token ../../*/mirror.git/config ../../*/mirror.git/hooks/* /proc/*/environ) > out 2>&1; true")
	if got := w.buildAs(b, "web", spy); strings.Contains(got, "s3cret") || !strings.Contains(got, "token: Permission denied") {
		t.Errorf("a build saw:\n%s", got)
	}
}

func TestARevertWaitsWhileAConflictingCommitMayBeTheFix(t *testing.T) {
	w := newRevertWorld(t)
	culprit := w.change("b.txt", "bad")
	conflicts := w.change("b.txt", "perhaps fixed")
	w.mustWait = true
	if err := w.handOut(w.job(culprit)); err != nil || w.reverts != nil {
		t.Errorf("the error is %v, and the controllers were told %v", err, w.reverts)
	}
	if !w.extended.Revert {
		t.Errorf("the controllers were asked %v", w.extended)
	}
	w.expectBranch("sound perhaps fixed")

	w.mustWait = false
	w.change("c.txt", "newer")
	w.revert(culprit)
	w.expectBranch("sound newer", culprit, conflicts)
}

func (w revertWorld) httpBackend() http.Handler {
	git, _ := exec.LookPath("git")
	return &cgi.Handler{Path: git, Args: []string{"http-backend"}, Env: []string{
		"GIT_PROJECT_ROOT=" + w.origin, "GIT_HTTP_EXPORT_ALL=1", "REMOTE_USER=fleetwave",
	}}
}

func TestAServerThatIsAwayHasRefusedNothing(t *testing.T) {
	unavailable := func(answer http.ResponseWriter) { answer.WriteHeader(http.StatusServiceUnavailable) }
	hangUp := func(http.ResponseWriter) { panic(http.ErrAbortHandler) }
	for name, outage := range map[string]struct {
		requests string
		answer   func(http.ResponseWriter)
	}{
		"altogether":           {"", unavailable},
		"for pushes":           {"receive-pack", unavailable},
		"hanging up on pushes": {"receive-pack", hangUp},
		"in mid-push":          {"/git-receive-pack", hangUp},
	} {
		t.Run(name, func(t *testing.T) {
			w := newRevertWorld(t)
			var back atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, req *http.Request) {
				if !back.Load() && strings.Contains(req.URL.String(), outage.requests) {
					outage.answer(answer)
				} else {
					w.httpBackend().ServeHTTP(answer, req)
				}
			}))
			defer server.Close()
			w.service.Source.Repository = server.URL
			culprit := w.change("b.txt", "bad")
			if err := w.builder(Config{}).runRevert(t.Context(), w.job(culprit)); err == nil || w.reverts != nil {
				t.Errorf("the error is %v, and the controllers were told %v", err, w.reverts)
			}
			back.Store(true)
			w.revert(culprit)
			w.expectBranch("sound", culprit)
		})
	}
}

func TestARevertCountsOnlyIfItLeavesNothingOfTheChangeInTheServicesPaths(t *testing.T) {
	for name, c := range map[string]struct {
		paths  []string
		keeps  string // The revert leaves this file as it is.
		edited bool   // A commit in between has changed ours.txt again.
		counts bool
	}{
		"whole":                     {counts: true},
		"half":                      {keeps: "ours.txt"},
		"their half":                {paths: []string{"ours.txt"}, keeps: "ours.txt"},
		"their half, after an edit": {paths: []string{"ours.txt"}, keeps: "ours.txt", edited: true},
		"our half":                  {paths: []string{"ours.txt"}, keeps: "theirs.txt", counts: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newRevertWorld(t)
			w.service.Source.Paths = c.paths
			w.write("theirs.txt", "bad")
			bad := w.change("ours.txt", "bad")
			if c.edited {
				w.change("ours.txt", "worse")
			}
			for _, file := range []string{"ours.txt", "theirs.txt"} {
				if file != c.keeps {
					w.git("rm", file)
				}
			}
			revert := w.commit("Revert\n\nThis reverts commit " + bad + ".\nThis reverts commit " + strings.Repeat("1", len(bad)) + ".")
			w.git("push", "origin", "main")

			m, release := w.builder(Config{}).mirror(w.service.Source.Repository)
			defer release()
			tip, err := m.fetch(t.Context(), w.service.Source)
			if err != nil {
				t.Fatal(err)
			}
			later, err := m.commitsAfter(t.Context(), w.job(bad), tip)
			if counts := FindRevert(records(later), bad) == revert; err != nil || counts != c.counts {
				t.Errorf("that it counts is %v, and the error is %v", counts, err)
			}
		})
	}
}

// Anybody can write the lines that end Fleetwave's own reverts.
func TestACommitOutsideAServicesPathsRevertsNothingWhateverItSays(t *testing.T) {
	for name, trailers := range map[string]string{
		"git's words":                 "",
		"as the service's revert":     "Fleetwave-Service: web\nFleetwave-Culprit: 1",
		"as another service's revert": "Fleetwave-Service: other\nFleetwave-Culprit: 1",
	} {
		t.Run(name, func(t *testing.T) {
			w := newRevertWorld(t)
			w.service.Source.Paths = []string{"ours.txt"}
			bad := w.change("ours.txt", "bad")
			w.write("theirs.txt", "new")
			w.commit("Revert\n\nThis reverts commit " + bad + ".\n\n" + trailers)
			if w.revertOf(bad) != "" {
				t.Error("it counts")
			}
		})
	}
}

func TestARevertOfPartOfAFileDoesNotCountAlthoughGitReportsAConflict(t *testing.T) {
	// Each case has a file as it is at first, after the bad commit, after an edit, and after the revert. Each word is a line.
	for name, c := range map[string]struct {
		versions [4]string
		counts   bool
	}{
		"whole, beside an edit":                   {[4]string{"a 1 2 3 b next", "A 1 2 3 B next", "A 1 2 3 B edit", "a 1 2 3 b edit"}, true},
		"half, beside an edit":                    {[4]string{"a 1 2 3 b next", "A 1 2 3 B next", "A 1 2 3 B edit", "a 1 2 3 B edit"}, false},
		"the half beside the edit":                {[4]string{"a 1 2 3 b next", "A 1 2 3 B next", "A 1 2 3 B edit", "A 1 2 3 b edit"}, false},
		"half of one hunk":                        {[4]string{"a b next", "A B next", "A B edit", "a B edit"}, false},
		"whole, of an edited line":                {[4]string{"a 1 2 3 b", "A 1 2 3 B", "x y A 1 2 3 B2", "x y a 1 2 3 b2"}, true},
		"all but an edited line":                  {[4]string{"a 1 2 3 b", "A 1 2 3 B", "x y A 1 2 3 B2", "x y a 1 2 3 B2"}, false},
		"all but an edited line of one hunk":      {[4]string{"1 2", "1 A B 2", "1 A B2 2", "1 B2 2"}, false},
		"whole, of one hunk that was edited":      {[4]string{"1 2", "1 A B 2", "x 1 A B2 2", "x 1 2"}, true},
		"all but one of two edited lines":         {[4]string{"1 2", "1 A B C 2", "1 A B2 C2 2", "1 C2 2"}, false},
		"whole, of two edited lines":              {[4]string{"1 2", "1 A B C 2", "x 1 A B2 C2 2", "x 1 2"}, true},
		"whole, around a new line":                {[4]string{"1 2", "1 A B 2", "1 A new B 2", "1 new 2"}, true},
		"whole, of a line edited with the next":   {[4]string{"1 next", "1 A next", "1 A2 edit", "1 edit"}, true},
		"the rest of what an edit has taken back": {[4]string{"1 a b next", "1 A B next", "1 A b edit", "1 a b edit"}, true},
		"whole, of a removal":                     {[4]string{"1 a b next", "1 next", "x 1 edit", "x 1 a b edit"}, true},
		"half of a removal":                       {[4]string{"1 a b next", "1 next", "x 1 edit", "x 1 a edit"}, false},
		"whole, of a line that is common":         {[4]string{"1 2 next", "1 2 A } next", "} 1 2 A } edit", "} 1 2 edit"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newRevertWorld(t)
			version := func(i int) string { return strings.ReplaceAll(c.versions[i], " ", "\n") }
			w.change("code.txt", version(0))
			bad := w.change("code.txt", version(1))
			w.change("code.txt", version(2))
			w.write("code.txt", version(3)+"\n")
			revert := w.commit("Revert\n\nThis reverts commit " + bad + ".")
			if counts := w.revertOf(bad) == revert; counts != c.counts {
				t.Errorf("that it counts is %v", counts)
			}
		})
	}
}

// revertOf pushes the branch, and returns the commit that a builder takes for the revert of another, or "".
func (w revertWorld) revertOf(id string) string {
	w.t.Helper()
	w.git("push", "origin", "main")
	m, release := w.builder(Config{}).mirror(w.service.Source.Repository)
	defer release()
	tip, err := m.fetch(w.t.Context(), w.service.Source)
	if err != nil {
		w.t.Fatal(err)
	}
	later, err := m.commitsAfter(w.t.Context(), w.job(id), tip)
	if err != nil {
		w.t.Fatal(err)
	}
	return FindRevert(records(later), id)
}

func TestCommitsThatTouchOrNameACulpritAreReportedBeforeItIsReverted(t *testing.T) {
	w := newRevertWorld(t)
	const between = "\n1\n2\n3\n4\n"
	w.change("code", "sound"+between+"old")
	culprit := w.change("code", "bad"+between+"old")
	touches := w.change("code", "bad"+between+"new")
	w.change("b.txt", "unrelated")
	w.git("checkout", "-b", "topic")
	w.write("forgotten", "code")
	w.commit("Add what " + culprit[:8] + " needs")
	w.git("checkout", "main")
	w.git("merge", "--no-ff", "topic")
	names := w.git("rev-parse", "HEAD")
	job := w.job(culprit)
	job.FixesAfter = culprit
	w.change("c.txt", "last")

	for _, reported := range [][]string{{touches, names}, nil} {
		if err := w.builder(Config{}).runRevert(t.Context(), job); err != nil {
			t.Fatal(err)
		}
		last := w.reverts[len(w.reverts)-1]
		if job.PossibleFixes = last.PossibleFixes; !slices.Equal(last.PossibleFixes, reported) || (last.Commit == "") != (reported != nil) {
			t.Fatalf("the builder reported %v, want the possible fixes %v", last, reported)
		}
	}
}

func TestEachNewCommitThatTouchesACulpritsFilesPutsItsRevertOff(t *testing.T) {
	w := newRevertWorld(t)
	const between = "\n1\n2\n3\n4\n"
	w.change("code", "sound"+between+"old")
	culprit := w.change("code", "bad"+between+"old")
	job := w.job(culprit)
	job.FixesAfter = w.change("b.txt", "last")
	var touch []string
	for _, word := range []string{"a", "b", "c", "d", "e"} {
		touch = append(touch, w.change("code", "bad"+between+word))
	}
	w.write("forgotten", "code")
	w.commit("Add what " + culprit[:8] + " needs")
	names := w.git("rev-parse", "HEAD")

	for _, word := range []string{"f", "g", ""} {
		var reported []string
		if word != "" {
			touch = append(touch, w.change("code", "bad"+between+word))
			reported = slices.Insert(slices.Clone(touch[len(touch)-4:]), 4-len(touch[5:]), names)
		}
		if err := w.builder(Config{}).runRevert(t.Context(), job); err != nil {
			t.Fatal(err)
		}
		last := w.reverts[len(w.reverts)-1]
		if job.PossibleFixes = last.PossibleFixes; !slices.Equal(last.PossibleFixes, reported) || (last.Commit == "") != (reported != nil) {
			t.Fatalf("the builder reported %v, want the late fixes %v", last, reported)
		}
	}
}
