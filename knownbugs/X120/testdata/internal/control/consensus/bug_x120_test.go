package consensus

import (
	"testing"
	"time"
)

// A controller that waits for a core reads every message late. To the others that is a long round trip. No message is lost.
func TestBugX120ControllersThatAnswerLateElectNoLeader(t *testing.T) {
	for name, roundTrip := range map[string]time.Duration{"pre-votes come too late": 1400 * time.Millisecond, "everything does": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
				w.kill(w.mustLead())
				w.setRoundTrip(roundTrip)
				for began := time.Now(); w.lead() == nil; {
					if time.Since(began) > 45*time.Minute {
						t.Fatalf("no leader after 45 minutes:%s", w.statuses())
					}
				}
			})
		})
	}
}
