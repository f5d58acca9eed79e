package consensus

import (
	"testing"
	"time"
)

func TestTheFollowerThatALeaderMakesWayForLeadsNext(t *testing.T) {
	t.Parallel()
	simulate(t, 5, 1, standard, func(t *testing.T, w *world) {
		for range 8 {
			time.Sleep(ample + abstainFor)
			old := w.mustLead()
			next := w.except(old)[0]
			if err := w.mustTerm().MakeWay(w.within(ample), next.name); err != nil {
				t.Fatal(err)
			}
			if leader := w.mustLead(old); leader != next {
				t.Fatalf("%s made way for %s, and %s leads", old.name, next.name, leader.name)
			}
		}
	})
}
