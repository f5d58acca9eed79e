package consensus

import (
	"slices"
	"testing"
)

func TestOldDisksAndAbsentControllersThatAreAMajorityAreWaitedFor(t *testing.T) {
	t.Parallel()
	for _, old := range []bool{true, false} {
		simulate(t, 5, 2, standard, func(t *testing.T, w *world) {
			a, b, c, d, e := w.cast()
			w.mustMakeDurable("V")
			w.powerCut(d, e)
			diskB, diskC := b.disk.read(), c.disk.read()
			w.mustMakeDurable("W")
			w.powerCut(slices.Concat([]*box{a, b, c}, w.stores)...)
			returning := a
			if !old {
				diskB, diskC, returning = b.disk.read(), c.disk.read(), w.stores[0]
			}
			w.restartOn(b, diskB)
			w.restartOn(c, diskC)
			w.start(d, e)
			if f := w.fateOf("W"); f != stalled {
				t.Fatalf("the word was %s:%s", f, w.statuses())
			}
			if w.start(returning); w.fateOf("W") != kept {
				t.Errorf("with %s back:%s", returning.name, w.statuses())
			}
		})
	}
}
