package consensus

import (
	"testing"
	"time"
)

func TestBugX120AMajorityWithARoundTripOfHalfAMinuteElectsNoLeader(t *testing.T) {
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		a := w.mustLead()
		w.setRoundTrip(30 * time.Second)
		w.kill(a)
		for began := time.Now(); w.lead() == nil; {
			if time.Since(began) > 45*time.Minute {
				t.Errorf("no leader after 45 minutes:%s", w.statuses())
				break
			}
		}
		w.setRoundTrip(roundTrip)
		time.Sleep(time.Minute) // for the messages that are on their way
	})
}
