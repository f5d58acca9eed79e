package consensus

import (
	"testing"
	"time"
)

func TestBugM44AMajorityOfOldDisksAndAStaleStoreLoseADecision(t *testing.T) {
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		time.Sleep(ample)
		w.powerCut(c, w.stores[0])
		diskA, diskB := a.disk.read(), b.disk.read()
		w.mustMakeDurable("W")
		w.powerCut(a, b, w.stores[1])
		w.restartOn(a, diskA)
		w.restartOn(b, diskB)
		if w.start(c, w.stores[0]); w.fateOf("W") == lost {
			t.Error("a durable entry is lost")
		}
	})
}
