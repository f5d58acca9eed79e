package builder

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func (w *world) mirror(b *builder) *mirror {
	space, release := b.workspace(w.service.Name)
	w.t.Cleanup(release)
	return space.mirror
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
