package consensus

import (
	"testing"
	"time"
)

func TestBugX20AMajorityWhoseWritesTakeAMinuteElectsNoLeader(t *testing.T) {
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		b.slowDown(time.Minute)
		c.slowDown(time.Minute)
		w.kill(a)
		for began := time.Now(); w.lead() == nil; {
			if time.Since(began) > 45*time.Minute {
				t.Fatalf("no leader after 45 minutes:%s", w.statuses())
			}
		}
	})
}
