package consensus

import "testing"

func TestASingleControllerReturnsFromAPowerCutUnderAnIntent(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 2, standard, func(t *testing.T, w *world) {
		only := w.mustLead()
		term := w.mustOpenIntent()
		w.powerCut(w.stores...)
		if _, _, err := term.Commit(w.within(ample), []byte("success")); err != nil {
			t.Fatal(err)
		}
		w.powerCut(only)
		if w.start(only, w.stores[0], w.stores[1]); w.fateOf("success") != kept {
			t.Errorf("with every disk whole:%s", w.statuses())
		}
	})
}
