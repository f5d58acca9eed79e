package builder

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// commitAs commits some files, each of which holds the subject, and does not push.
func (w revertWorld) commitAs(author, subject string, files ...string) string {
	for _, file := range files {
		os.MkdirAll(filepath.Join(w.repo, filepath.Dir(file)), 0o755)
		w.write(file, subject+"\n")
	}
	w.git("add", "-A")
	w.git("commit", "-m", subject, "--author", author+" <someone@example.com>")
	return w.git("rev-parse", "HEAD")
}

// mergeAs merges branches into main, and pushes that.
func (w revertWorld) mergeAs(author string, branches ...string) string {
	w.git(slices.Concat([]string{"-c", "user.name=" + author, "merge", "--no-ff", "-m", "merge"}, branches)...)
	w.git("push", "origin", "HEAD:main")
	return w.git("rev-parse", "HEAD")
}

// report has a new builder tell the controllers of the branch, and returns the newest commit that they then know.
func (w revertWorld) report() *api.Commit {
	w.t.Helper()
	w.catchUp(w.builder(Config{}))
	return w.line[len(w.line)-1]
}

// revertAsReported reverts a culprit with the job that controllers would make from the commits that they know.
func (w revertWorld) revertAsReported(culprit string) {
	w.t.Helper()
	job := w.job(culprit)
	i := slices.IndexFunc(w.line, func(c *api.Commit) bool { return c.Id == culprit })
	job.Culprit.Before = w.line[i-1].Id
	for _, c := range w.line[i+1:] {
		job.Later = append(job.Later, c.Id)
	}
	if err := w.handOut(job); err != nil {
		w.t.Fatal(err)
	}
}

func (w revertWorld) expectMessage(parts ...string) {
	w.t.Helper()
	message := w.git("-C", w.origin, "log", "-1", "--format=%B")
	for _, part := range parts {
		if !strings.Contains(message, part) {
			w.t.Errorf("the message lacks %q:\n%s", part, message)
		}
	}
}

func TestACommitThatACarelessPullPassedOverIsNotRevertedWithIt(t *testing.T) {
	w := newRevertWorld(t)
	w.git("branch", "stale")
	w.change("b.txt", "known")
	w.report()
	w.change("c.txt", "unseen")
	w.git("checkout", "stale")
	w.commitAs("Bob", "bad", "d.txt")
	merge := w.mergeAs("Bob", "main")
	if got := w.report().MergedCommits; len(got) != 1 || got[0].Subject != "bad" || got[0].Author != "Bob" {
		t.Errorf("the merge brings in %v", got)
	}
	w.revertAsReported(merge)
	w.expectBranch("sound known unseen", merge)
	w.expectMessage("bad (Bob)")
}

// Git alone would take Bob's commit for the one after the culprit, and the merge for what brought in Eve's.
func TestConflictingCommitsAreThoseThatTheControllersKnow(t *testing.T) {
	w := newRevertWorld(t)
	w.report()
	culprit := w.change("b.txt", "bad")
	w.git("branch", "stale")
	conflicts := w.commitAs("Eve", "worse", "b.txt")
	w.git("push", "origin", "main")
	w.report()
	w.git("checkout", "stale")
	w.commitAs("Bob", "innocent", "c.txt")
	w.mergeAs("Bob", "main")
	w.report()
	w.revertAsReported(culprit)
	w.expectBranch("sound innocent", culprit, conflicts)
}

func TestARevertNamesTheAuthorsOfAllThatItTakesOut(t *testing.T) {
	w := newRevertWorld(t)
	w.report()
	topic := func(author, subject, file string) string {
		w.git("checkout", "-b", subject, "main")
		w.commitAs(author, subject, file)
		w.git("checkout", "main")
		return subject
	}
	octopus := w.mergeAs("Bot", topic("Ann", "bad", "b.txt"), topic("Bob", "bystander", "c.txt"))
	if got := fmt.Sprint(w.report().MergedCommits); !strings.Contains(got, "Ann") || !strings.Contains(got, "Bob") {
		t.Errorf("the merge brings in %s", got)
	}
	conflicts := w.mergeAs("Bot", topic("Cy", "worse", "b.txt"))
	w.git("merge", "--squash", topic("Di", "worst", "b.txt"))
	squash := w.commitAs("Bot", "squash\n\nCo-authored-by: Di <di@example.com>")
	w.git("push", "origin", "main")

	w.revertAsReported(octopus)
	w.expectBranch("sound", octopus, conflicts, squash)
	w.expectMessage("bad (Ann)", "bystander (Bob)", "worse (Cy)", "squash (Bot, Di)")
}

func TestAMergeOfARevertAndOfItsRevertRevertsNothing(t *testing.T) {
	w := newRevertWorld(t)
	w.report()
	culprit := w.change("b.txt", "bad")
	w.git("checkout", "-b", "topic")
	w.git("revert", "--no-edit", "HEAD")
	w.git("revert", "--no-edit", "HEAD")
	w.git("checkout", "main")
	w.mergeAs("Bot", "topic")
	if merge := w.report(); slices.Contains(merge.Reverts, culprit) {
		t.Errorf("the controllers were told of %v", merge)
	}
	w.revertAsReported(culprit)
	w.expectBranch("sound", culprit)
}

func TestARevertThatHasBeenRevertedIsNoObstacle(t *testing.T) {
	w := newRevertWorld(t)
	culprit := w.change("b.txt", "bad")
	w.revert(w.change("b.txt", "worse"))
	w.git("pull", "origin", "main")
	w.git("revert", "--no-edit", "HEAD")
	w.git("push", "origin", "main")
	landedAgain := w.git("rev-parse", "HEAD")
	w.revert(culprit)
	w.expectBranch("sound", culprit, landedAgain)
}

func TestARevertNamesACommitOfWhichAnythingIsLeft(t *testing.T) {
	for name, kept := range map[string][]string{"a part": {"b.txt", "feature.txt"}, "all": {"."}} {
		t.Run(name, func(t *testing.T) {
			w := newRevertWorld(t)
			culprit := w.change("b.txt", "bad")
			feature := w.commitAs("Bob", "feature", "b.txt", "feature.txt", "banner.txt")
			w.git("revert", "--no-commit", feature)
			w.git(append([]string{"checkout", "HEAD", "--"}, kept...)...)
			w.git("commit", "--no-edit", "--allow-empty")
			w.git("push", "origin", "main")
			w.revert(culprit)
			w.expectBranch("sound", culprit, feature)
		})
	}
}

// The commits before the revert are built without the culprit, so the revert must be built for them to ship.
func TestAnEmptyRevertSaysSoAndIsBuilt(t *testing.T) {
	w := newRevertWorld(t)
	w.service.Source.Paths = []string{"*.txt"}
	w.report()
	culprit := w.change("a.txt", "bad")
	w.change("a.txt", "sound")
	w.revert(culprit)
	w.expectBranch("sound", culprit)
	w.expectMessage("changes no file")
	if revert := w.report(); revert.Ignored {
		t.Errorf("the controllers were told of %v", revert)
	}
}

func TestAServiceRevertsOnlyWhatLiesWithinItsPaths(t *testing.T) {
	for name, c := range map[string]struct {
		culprit, later []string
		outside        string
	}{
		"inside":             {[]string{"a/x/1", "lib/1"}, []string{"a/x/1"}, ""},
		"beside other work":  {[]string{"lib/1"}, []string{"b/1"}, ""},
		"the culprit":        {[]string{"b/1", "lib/1"}, []string{"a/x/1"}, "b/1"},
		"a conflicting one":  {[]string{"lib/1"}, []string{"b/1", "lib/1"}, "b/1"},
		"an excluded folder": {[]string{"a/x/1", "a/x/docs/1"}, []string{"lib/1"}, "a/x/docs/1"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newRevertWorld(t)
			w.service.Source.Paths = []string{"a/*", "lib", "!**/docs"}
			culprit, later := w.commitAs("Ann", "bad", c.culprit...), w.commitAs("Bob", "later", c.later...)
			w.git("push", "origin", "main")
			result, pushed := w.revert(culprit), w.git("-C", w.origin, "rev-parse", "main") != later
			if refused := c.outside != ""; pushed == refused ||
				refused && !(strings.Contains(result.Refusal, c.outside) && strings.Contains(result.Refusal, "git revert")) {
				t.Errorf("pushed: %v, and the controllers were told %v", pushed, result)
			}
		})
	}
}

func TestAPatternThatMatchesAFolderCoversWhatIsInIt(t *testing.T) {
	w := newRevertWorld(t)
	from, to := w.git("rev-parse", "HEAD"), w.commitAs("Ann", "deep", "app/x/y/z")
	m := &mirror{dir: filepath.Join(w.repo, ".git")}
	for paths, want := range map[string]bool{
		"app/*": true, "app/*/": true, "a*": true, "**/y": true, "./app/": true, ".": true, "app/x/y/z": true, "app !app/*.md": true,
		"ap": false, "*/y": false, "app/x/y/*/": false, "app !app/*": false, "app/* !**/y": false, "!a*/": false, "app/* !app/x": false,
	} {
		if files, err := m.changedFiles(t.Context(), strings.Fields(paths), from, to); err != nil || (len(files) > 0) != want {
			t.Errorf("%q matches %v, with the error %v", paths, files, err)
		}
	}
}
