package consensus

import (
	"testing"
	"time"
)

func TestBugK33AControllerThatWasRemovedWhileItWasOffRestoresABackup(t *testing.T) {
	simulate(t, 3, 1, standard, func(t *testing.T, w *world) {
		_, _, c, _, _ := w.cast()
		backup := must(w.mustTerm().Backup(w.within(ample)))
		w.powerCut(c)
		w.remove(c)
		w.powerCut(w.controllers...)
		w.powerCut(w.stores...)
		w.restartOn(c, image{})
		time.Sleep(ample)
		if _, err := c.node.Restore(backup, 0, w.stores[0].name); err == nil {
			t.Error("the removed controller has restored the backup")
		}
	})
}
