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
