package consensus

import (
	"testing"
	"time"
)

func TestABareMajorityWithSlowDisksElectsALeader(t *testing.T) {
	t.Parallel()
	const lag = 800 * time.Millisecond
	for name, fault := range map[string]func(w *world, b, c *box){
		"one is slow":   func(_ *world, b, _ *box) { b.slowDown(lag) },
		"both are slow": func(_ *world, b, c *box) { b.slowDown(lag); c.slowDown(lag) },
		"one is empty too": func(w *world, b, c *box) {
			w.powerCut(b, c)
			b.disk = &simDisk{lag: lag}
			c.slowDown(lag)
			w.start(b, c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
				a, b, c, _, _ := w.cast()
				w.kill(a)
				fault(w, b, c)
				for began := time.Now(); w.lead() == nil; {
					if time.Since(began) > 15*time.Minute { // It usually takes half a minute, but Raft's timers are random.
						t.Fatalf("no leader:%s", w.statuses())
					}
				}
			})
		})
	}
}

func TestElectionsAreSlowOnlyWhileTheyKeepFailing(t *testing.T) {
	var b electionBackoff
	now, term := time.Now(), uint64(0)
	failOften := func() {
		for _, times := range []time.Duration{1, 1, 2, 4, 8, 8} {
			term++
			if got := b.timeout(now, term, false); got != times*electionTimeout {
				t.Fatalf("in term %d the timeout is %v", term, got)
			}
		}
	}
	failOften()
	if got := b.timeout(now, term, true); got != electionTimeout {
		t.Errorf("with a leader it is %v", got)
	}
	failOften()
	if got := b.timeout(now.Add(time.Minute), term, false); got != electionTimeout {
		t.Errorf("after a minute without a majority it is %v", got)
	}
}

func TestTheTimeoutOutgrowsItsLimitOnlyAfterASlowVote(t *testing.T) {
	var b electionBackoff
	now, term := time.Now(), uint64(0)
	fail := func(after, want time.Duration) {
		t.Helper()
		now, term = now.Add(after), term+1
		if got := b.timeout(now, term, false); got != want {
			t.Fatalf("in term %d the timeout is %v, and not %v", term, got, want)
		}
	}
	const slow = 20 * time.Second
	b.noteVote(slow)
	for _, times := range []time.Duration{1, 1, 2, 4, 8} {
		fail(time.Second, times*electionTimeout)
	}
	fail(time.Second, slow)
	if got := b.timeout(now.Add(2*slow), term, false); got != slow {
		t.Errorf("before the election can have timed out, the timeout is %v", got)
	}
	b.noteVote(time.Hour)
	fail(time.Second, maxVoteTime)

	b.timeout(now, term, true)
	for _, times := range []time.Duration{1, 1, 2, 4, 8, 8} {
		fail(time.Second, times*electionTimeout)
	}
}

// Only the controller with the longer log can win, so Raft's random timers have no say in the outcome.
func TestAVoterThatTakesSecondsForEachWriteElectsALeader(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		a, b, _, _, _ := w.cast()
		w.withhold(a, b)
		<-a.order("not for b")
		w.kill(a)
		b.slowDown(4 * time.Second)
		for began := time.Now(); w.lead() == nil; {
			if time.Since(began) > 45*time.Minute {
				t.Fatalf("no leader:%s", w.statuses())
			}
		}
	})
}

func TestAMajorityWithVerySlowDisksElectsALeader(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(w *world, b, c *box){
		"writes count as failed at first": func(_ *world, b, c *box) {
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
