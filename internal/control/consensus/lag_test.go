package consensus

import (
	"fmt"
	"testing"
	"time"
)

// A controller that waits for a core reads every message late. To the others that is a long round trip. No message is lost.
func TestControllersThatAnswerLateElectALeaderThatDecides(t *testing.T) {
	for _, roundTrip := range []time.Duration{1400 * time.Millisecond, 3 * time.Second, 8 * time.Second} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			t.Parallel()
			simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
				w.kill(w.mustLead())
				w.setRoundTrip(roundTrip)
				decides := func(leader *box) bool {
					if leader == nil {
						return false
					}
					term, _ := leader.leading()
					if term == nil {
						return false
					}
					_, index, err := term.Commit(w.within(time.Minute), []byte("W"))
					return err == nil && term.MakeDurable(w.within(time.Minute), index) == nil && term.Confirm(w.within(time.Minute)) == nil
				}
				began := time.Now()
				for !decides(w.lead()) {
					if time.Since(began) > 45*time.Minute {
						t.Fatalf("no decision after 45 minutes:%s", w.statuses())
					}
				}
				t.Logf("decided after %v", time.Since(began))
			})
		})
	}
}
