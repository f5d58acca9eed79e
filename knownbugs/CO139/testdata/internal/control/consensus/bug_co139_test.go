package consensus

import "testing"

func TestBugCO139ANewLeaderWithoutStoresCannotRemoveTheDeadOne(t *testing.T) {
	simulate(t, 3, 1, standard, func(t *testing.T, w *world) {
		a := w.mustLead()
		w.powerCut(a, w.stores[0])
		if err := w.mustTerm().RemoveVoter(w.within(ample), a.name); err != nil {
			t.Error(err)
		}
	})
}
