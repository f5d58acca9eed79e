package builder

import (
	"errors"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

func (w *world) mirror(b *builder) *mirror {
	m, release := b.mirror(w.service.Source.Repository)
	w.t.Cleanup(release)
	return m
}

func TestAHeldChangeIsRecognisedInASquash(t *testing.T) {
	w := newRevertWorld(t)
	held := w.job(w.change("b.txt", "risky")).Culprit
	m := w.mirror(w.builder(Config{}))
	if err := m.obtain(t.Context(), w.service.Source, held.Commit); err != nil {
		t.Fatal(err)
	}
	w.git("reset", "--hard", "HEAD~")
	w.git("push", "--force", "origin", "HEAD:main")
	other := w.change("c.txt", "other")
	w.git("checkout", held.Commit, "--", "b.txt")
	squash, later := w.change("d.txt", "squash"), w.change("e.txt", "later")
	if err := m.obtain(t.Context(), w.service.Source, later); err != nil {
		t.Fatal(err)
	}
	for id, before := range map[string]string{other: held.Before, squash: other, later: squash} {
		c := commit{Commit: &api.Commit{Id: id}}
		if err := m.noteRestored(t.Context(), []*api.Change{held}, c, before); err != nil || (len(c.Restores) > 0) != (id == squash) {
			t.Errorf("%s restores %v (%v), and the squash is %s", id, c.Restores, err, squash)
		}
	}
}

func TestPartOfAHeldMergeCanBeRevertedAndLandedAgain(t *testing.T) {
	w := newRevertWorld(t)
	before := w.change("b.txt", "before")
	w.git("checkout", "-b", "topic")
	w.commitAs("Ann", "feature", "c.txt")
	feature := w.git("rev-parse", "HEAD")
	w.commitAs("Ann", "rest", "d.txt")
	w.git("checkout", "main")
	merge := &api.Change{Before: before, Commit: w.mergeAs("Bot", "topic")}
	w.git("revert", "--no-edit", feature)
	again := w.change("c.txt", w.git("show", feature+":c.txt"))

	m := w.mirror(w.builder(Config{}))
	tree, err := m.without(t.Context(), w.service.Source, again, []*api.Change{merge})
	if err != nil {
		t.Fatal(err)
	}
	if lacks, _ := m.changedFiles(t.Context(), nil, again, tree); len(lacks) != 1 || lacks[0] != "d.txt" {
		t.Errorf("the tree lacks %v", lacks)
	}
}

func TestTheFirstKnownCommitCanBeLeftOut(t *testing.T) {
	w := newRevertWorld(t)
	held, later := w.change("b.txt", "held"), w.change("c.txt", "later")
	m := w.mirror(w.builder(Config{}))
	tree, err := m.without(t.Context(), w.service.Source, later, []*api.Change{{Commit: held}})
	if lacks, _ := m.changedFiles(t.Context(), nil, later, tree); err != nil || len(lacks) != 1 || lacks[0] != "b.txt" {
		t.Errorf("the tree lacks %v (%v)", lacks, err)
	}
}

func TestPartOfAHeldChangeIsRecognised(t *testing.T) {
	w := newRevertWorld(t)
	before, part := w.change("b.txt", "before"), w.change("c.txt", "code")
	held := &api.Change{Before: before, Commit: w.change("d.txt", "notes")}
	m, c := w.mirror(w.builder(Config{})), commit{Commit: &api.Commit{Id: part}}
	if err := m.obtain(t.Context(), w.service.Source, held.Commit); err != nil {
		t.Fatal(err)
	}
	if err := m.noteRestored(t.Context(), []*api.Change{held}, c, before); err != nil || len(c.Restores) != 1 {
		t.Errorf("it restores %v (%v)", c.Restores, err)
	}
}

func TestASplitWithinAFileIsRecognisedButNotTheSameVersionNumber(t *testing.T) {
	w := newRevertWorld(t)
	before := w.change("version", "v = 1.9\n")
	w.change("version", "v = 1.10\n")
	held := &api.Change{Before: before, Commit: w.change("c.txt", "risky\nnotes\n")}
	m := w.mirror(w.builder(Config{}))
	restores := func(id string) bool {
		c := commit{Commit: &api.Commit{Id: id}}
		if err := errors.Join(m.obtain(t.Context(), w.service.Source, id), m.noteRestored(t.Context(), []*api.Change{held}, c, before)); err != nil {
			t.Fatal(err)
		}
		w.git("reset", "--hard", before)
		w.git("push", "--force", "origin", "HEAD:main")
		return len(c.Restores) > 0
	}
	if !restores(held.Commit) || !restores(w.change("c.txt", "risky\n")) {
		t.Error("its lines were not recognised")
	}
	if w.change("version", "v = 1.10\n"); restores(w.change("d.txt", "fix\n")) {
		t.Error("a fix with its version number was taken for it")
	}
}

func TestAConflictOutsideThePathsMakesNoNeed(t *testing.T) {
	w := newRevertWorld(t)
	w.service.Source.Paths = []string{"*.txt"}
	before := w.change("NEWS", "first\n")
	w.change("NEWS", "risky\nfirst\n")
	held := &api.Change{Before: before, Commit: w.change("b.txt", "risky")}
	later := w.change("NEWS", "other\nrisky\nfirst\n")
	m := w.mirror(w.builder(Config{}))
	tree, err := m.without(t.Context(), w.service.Source, later, []*api.Change{held})
	if lacks, _ := m.changedFiles(t.Context(), nil, later, tree); err != nil || len(lacks) != 1 || lacks[0] != "b.txt" {
		t.Errorf("the tree lacks %v (%v)", lacks, err)
	}
}

func TestEveryCommitNeedsTheRoot(t *testing.T) {
	w := newRevertWorld(t)
	later, root := w.change("b.txt", "later"), w.git("rev-list", "--max-parents=0", "HEAD")
	_, err := w.mirror(w.builder(Config{})).without(t.Context(), w.service.Source, later, []*api.Change{{Commit: root}})
	if _, conflicts := errors.AsType[conflictsWith](err); !conflicts {
		t.Errorf("the error is %v", err)
	}
}

func TestAnOutputThatLinksToAFileKeepsItsName(t *testing.T) {
	c := checkout{dir: t.TempDir(), account: self()}
	if err := c.account.run(t.Context(), c.dir, nil, nil, "sh", "-c", "echo x >server-1.2; ln -s server-1.2 server"); err != nil {
		t.Fatal(err)
	}
	if built, err := c.cut("server", func(*artifact.Source) error { return nil }); err != nil || built.Manifest.Files[0].Path != "server" {
		t.Errorf("the build is %v (%v)", built, err)
	}
}

func TestTheMachinesLFSFilterStaysOutOfACheckout(t *testing.T) {
	c := checkout{dir: t.TempDir()}
	c.account = self().with("GIT_CONFIG_NOSYSTEM=0", "GIT_CONFIG_SYSTEM="+c.dir+"/config")
	const script = `git init -q && echo '* filter=lfs' >.gitattributes && echo a >a && git add . && rm a &&
		git config --system filter.lfs.smudge 'mkdir .git/lfs; cat' && git checkout -q a && [ ! -e .git/lfs ]`
	if err := c.preparer().run(t.Context(), c.dir, nil, nil, "sh", "-c", script); err != nil {
		t.Errorf("it has run: %v", err)
	}
}

func TestAnIgnoredCommitNamesAMisspeltPath(t *testing.T) {
	w := newRevertWorld(t)
	w.change("b.txt", "first")
	w.report()
	for entry, want := range map[string]string{"b.*": "", "*.pyy": "*.pyy", "!docs": "", "apps": "apps", "lbi/**/*.py": "lbi"} {
		w.service.Source.Paths = []string{"b.txt", entry}
		w.change("c.txt", entry)
		if c := w.report(); !c.Ignored || c.AbsentPath != want {
			t.Errorf("with %s it is reported as %v", entry, c)
		}
	}
}
