package builder

import (
	"errors"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAHeldLineLeavesAUnionFile(t *testing.T) {
	for name, c := range map[string]struct{ held, later, want string }{
		"a line after it":       {"a\nb\nHELD\n", "a\nb\nHELD\nc\n", "a b c"},
		"lines around it":       {"a\nHELD\nb\n", "a\nx\nHELD\ny\nb\n", "a x y b"},
		"no newline at the end": {"a\nb\nHELD", "a\nb\nHELD\nc", "a b c"},
		"it replaces a line":    {"a\nHELD\n", "a\nHELD\nc\n", "a b c"},
		"it removes a line":     {"a\n", "a\nc\n", "a c b"},
		"its neighbour is gone": {"a\nb\nHELD\n", "a\nHELD\nc\n", "a c"},
		"it has been edited":    {"a\nb\nHELD\n", "a\nb\nHELD too\n", ""},
	} {
		t.Run(name, func(t *testing.T) {
			w := newRevertWorld(t)
			w.commitFiles(".gitattributes", "list merge=union\n", "list", "a\nb\n", "build", "xargs < list > out")
			held := w.commitFiles("list", c.held)
			w.commitFiles("list", c.later)
			result := w.mustClaim(w.builder(Config{}), w.change("c.txt", "later"), "", held)
			if got := w.builds[result.Build]; got != c.want || result.Conflicts != (c.want == "") {
				t.Errorf("the list is %q, and should be %q: %v", got, c.want, result)
			}
		})
	}
}

func TestALineThatBothSidesAddIsThereOnce(t *testing.T) {
	if united, clean := unite([]string{"gone"}, []string{"back"}, []string{"gone", "back"}); !clean || len(united) != 1 {
		t.Errorf("the lines are %q", united)
	}
}

func TestARevertKeepsWhatHasShippedWithoutTheCulprit(t *testing.T) {
	w := newRevertWorld(t)
	w.change("b.txt", "off\none")
	job := w.job(w.change("b.txt", "on\none"))
	job.Dependants = []string{w.change("b.txt", "on\neight")}
	w.write("c.txt", "feature\n")
	job.Live = []string{w.change("b.txt", "on\none")}
	if err := w.handOut(job); err != nil {
		t.Fatal(err)
	}
	w.expectBranch("sound off one feature", job.Culprit.Commit, job.Dependants[0])
}

func TestADependantDoesNotComeBackWhenItsRevertIsTakenOut(t *testing.T) {
	w := newRevertWorld(t)
	job := w.job(w.change("b.txt", "bad"))
	dependant := w.change("c.txt", "needs it")
	w.git("revert", "--no-edit", dependant)
	w.git("push", "origin", "main")
	job.Dependants = []string{dependant, w.git("rev-parse", "HEAD")}
	if err := w.handOut(job); err != nil {
		t.Fatal(err)
	}
	w.expectBranch("sound", append([]string{job.Culprit.Commit}, job.Dependants...)...)
}

func TestNoRevertTakesOutALiveCommit(t *testing.T) {
	w := newRevertWorld(t)
	job := w.job(w.change("b.txt", "bad"))
	job.Live = []string{w.change("b.txt", "live")}
	_, _, err := w.builder(Config{}).tryRevert(t.Context(), w.mirror(w.builder(Config{})), job)
	if _, refused := errors.AsType[refusal](err); !refused || w.git("-C", w.origin, "rev-parse", "main") != job.Live[0] {
		t.Errorf("the revert was not refused: %v", err)
	}
}

func TestADeletedFolderIsGoneFromTheNextBuild(t *testing.T) {
	inEachKindOfCheckout(t, func(w *world, b *builder) {
		w.expectOutcome(b, w.commitFiles("build", "ls plugins | xargs > out", "plugins/new/a", "a",
			"plugins/old/assets/.gitattributes", "*.png binary\n", "plugins/old/assets/logo.png", "logo"), "built: new old")
		if got := w.outcome(b, w.commitFiles("plugins/old", "")); got != "built: new" {
			w.t.Errorf("the build has seen %q", got)
		}
	})
}

func TestABranchWithALongerNameHidesNoCommit(t *testing.T) {
	w := newWorld(t)
	w.commit("first")
	w.git("branch", "main备份")
	tip := w.commit("second")
	if seen := w.builder(Config{}).lookAt(t.Context(), w.repo, "main")["main"]; seen.tip != tip {
		t.Errorf("the tip is %s, and the builder has seen %v", tip, seen)
	}
}

func TestAFolderThatShipsThroughLinksIsTheServicesOwn(t *testing.T) {
	w := newWorld(t)
	w.service.Source = &api.Source{Repository: w.repo, Branch: "main", BuildCommand: fleet.NothingToBuild, Output: "etc/live", Paths: []string{"etc/live"}}
	b := w.builder(Config{})
	w.commitFiles("etc", "->config", "config/live", "->../flags/v1", "other/live", "->../flags/v1", "flags/v1/a", "one", "flags/v2/a", "one")
	w.catchUp(b)
	for _, step := range []struct {
		file, text string
		ignored    bool
	}{
		{"flags/v1/a", "two", false}, {"flags/v2/a", "two", true}, {"config/live", "->../flags/v2", false},
		{"flags/v1/a", "three", true}, {"flags/v2/a", "three", false}, {"etc", "->other", false}, {"other/live", "->live", false},
	} {
		w.commitFiles(step.file, step.text)
		if w.catchUp(b); w.line[len(w.line)-1].Ignored != step.ignored {
			t.Errorf("for %v the controllers were told %v", step, w.line[len(w.line)-1])
		}
	}
}

func TestAServicesFirstCommitIsCoveredByInOrder(t *testing.T) {
	w := newRevertWorld(t)
	w.service.Source.InOrder = []string{"schema.sql"}
	w.change("schema.sql", "a migration")
	if first := w.report(); !first.InOrder {
		t.Errorf("the controllers were told %v", first)
	}
}

func TestACommitThatQuotesOneOfFleetwavesKeepsItsHistory(t *testing.T) {
	w := newWorld(t)
	b, original := w.builder(Config{}), w.script("git rev-list --count HEAD > out")
	for _, count := range []string{"2", "3"} {
		w.expectOutcome(b, w.commit("A squashed fix\n\n* Build it without others\n\n"+standsForTrailer+original), "built: "+count)
	}
}
