package consensus

import (
	"testing"
	"time"
)

func TestBugX20AMajorityWithVerySlowDisksElectsNoLeader(t *testing.T) {
	for name, fault := range map[string]func(w *world, b, c *box){
		"writes count as failed": func(_ *world, b, c *box) {
			b.slowDown(8 * time.Second)
			c.slowDown(8 * time.Second)
		},
		"one is empty": func(w *world, b, c *box) {
			w.powerCut(b, c)
			b.disk = &simDisk{lag: 2 * time.Second}
			c.slowDown(2 * time.Second)
			w.start(b, c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
				a, b, c, _, _ := w.cast()
				fault(w, b, c)
				w.kill(a)
				for began := time.Now(); w.lead() == nil; {
					if time.Since(began) > 45*time.Minute {
						t.Fatalf("no leader after 45 minutes:%s", w.statuses())
					}
				}
			})
		})
	}
}
