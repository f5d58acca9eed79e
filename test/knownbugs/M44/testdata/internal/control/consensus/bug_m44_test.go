package consensus

import (
	"testing"
	"time"
)

func TestBugM44OldDisksLoseADecisionThatNoStoreHas(t *testing.T) {
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		time.Sleep(ample)
		w.powerCut(w.stores...)
		before := w.disks()
		w.mustMakeDurable("W")
		w.powerCut(w.controllers...)
		for _, b := range w.controllers {
			w.restartOn(b, before[b])
		}
		if w.start(w.stores...); w.fateOf("W") == lost {
			t.Error("a durable entry is lost")
		}
	})
}
