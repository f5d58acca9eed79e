package consensus

import (
	"testing"
	"time"
)

// The order goes on from a log that lacks the entry which excused a store, so the new leader relies on that store.
func TestBugX11AnOverruleThatLosesAnExcuseLetsALaterDecisionBeLost(t *testing.T) {
	afterALongOutage(t, standard, func(w *world, a, b, c, marked, excused *box) {
		w.powerCut(a, marked)
		w.start(c, excused)
		w.restartOn(b, image{})
		time.Sleep(ample)
		must(0, b.node.Overrule())
		must(0, c.node.Overrule())
		shown := <-w.mustLead().order("W")
		w.powerCut(b, c, excused)
		w.start(a, marked)
		w.restartOn(b, image{})
		if shown && w.fateOf("W") == lost {
			w.t.Error("W was shown, and is lost")
		}
	})
}
