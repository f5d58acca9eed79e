package consensus

import (
	"testing"
	"time"
)

func TestAStoreThatHasLongBeenSilentDoesNotKeepTheOthersFromVouching(t *testing.T) {
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		_, b, c, _, _ := w.cast()
		w.powerCut(c, w.stores[1])
		time.Sleep(10 * time.Minute)
		w.mustMakeDurable("W")
		w.powerCut(b)
		w.start(b)
		if f := w.fateOf("W"); f != kept {
			t.Errorf("the word was %s:%s", f, w.statuses())
		}
	})
}
