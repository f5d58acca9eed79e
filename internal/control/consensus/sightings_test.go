package consensus

import (
	"testing"
	"time"
)

func TestTwoStoresThatStayUpBoundTheTimeThatIsLost(t *testing.T) {
	t.Parallel()
	for _, controllers := range []int{1, 3} {
		for rebootedStores := range 2 {
			simulate(t, controllers, 2, standard, func(t *testing.T, w *world) {
				majority := w.controllers[:controllers/2+1]
				w.mustMakeDurable("U")
				w.powerCut(w.controllers[len(majority):]...)
				time.Sleep(ample)
				w.mustMakeDurable("V")
				zero := time.Now()
				w.mustTerm().ShareClock(stopped)
				time.Sleep(3 * remarkEvery)

				w.powerCut(majority...)
				w.powerCut(w.stores[:rebootedStores]...)
				time.Sleep(3 * time.Minute) // Beside this, the gap between two marks is within what fit allows.
				w.start(w.stores[:rebootedStores]...)
				w.start(majority...)
				least, most, known := w.mustTerm().Behind(stopped)
				if known != (rebootedStores == 0) || known && !fit(least, most, time.Since(zero)) {
					t.Errorf("of %d controllers, with %d stores rebooted: after %v it is behind by %v to %v (known: %v)",
						controllers, rebootedStores, time.Since(zero), least, most, known)
				}
			})
		}
	}
}

func TestTwoStoresThatStayUpSayHowLongEveryControllerWasDown(t *testing.T) {
	t.Parallel()
	const outage = 3 * time.Minute
	for rebootedStores := range 2 {
		simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
			w.mustMakeDurable("V")
			w.mustTerm().ShareClock(stopped)
			time.Sleep(3 * remarkEvery)
			w.powerCut(w.controllers...)
			w.powerCut(w.stores[:rebootedStores]...)
			time.Sleep(outage)
			w.start(w.stores...)
			w.start(w.controllers...)
			most, known := w.mustTerm().StoodStill(stopped)
			if known != (rebootedStores == 0) || known && (most < outage || most > outage+2*ample) {
				t.Errorf("with %d stores rebooted: at most %v (known: %v)", rebootedStores, most, known)
			}
		})
	}
}
