package consensus

import (
	"testing"
	"time"
)

func TestBugM23AMajorityThatIsCutOffFromEverythingIsTakenForGone(t *testing.T) {
	simulate(t, 5, 1, standard, func(t *testing.T, w *world) {
		a, b, c, d, alone := w.cast()
		w.split(alone)
		for _, other := range []*box{a, b, c, d} {
			w.cut(other, w.stores[0])
		}
		time.Sleep(ample)
		if _, err := alone.node.Restore(nil, 0); err != nil {
			return
		}
		if time.Sleep(ample); <-alone.order("V") && <-a.order("W") {
			t.Error("both sides confirm decisions")
		}
	})
}
