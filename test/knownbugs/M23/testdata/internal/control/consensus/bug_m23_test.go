package consensus

import (
	"testing"
	"time"
)

func TestBugM23AStoreThatIsSaidToBeDownServesTheOldMajority(t *testing.T) {
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		a, b, alone, _, _ := w.cast()
		w.split(alone)
		w.cut(alone, w.stores[0])
		w.cut(a, w.stores[1])
		w.cut(b, w.stores[1])
		time.Sleep(ample)
		if _, err := alone.node.Restore(nil, 0, w.stores[0].name); err != nil {
			return
		}
		if time.Sleep(ample); <-alone.order("V") && <-a.order("W") {
			t.Error("both sides confirm decisions")
		}
	})
}
