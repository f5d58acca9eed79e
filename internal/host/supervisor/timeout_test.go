package supervisor

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAChecksTimeoutLeavesOutTheTimeToStartItsCommand(t *testing.T) {
	const limit = 2 * time.Second
	for preparing, want := range map[time.Duration]time.Duration{0: limit, 5100 * time.Millisecond: 5*time.Second + limit, time.Hour: 11 * limit} {
		synctest.Test(t, func(t *testing.T) {
			p, began := &program{}, time.Now()
			p.unstartedChecks.Add(1)
			defer time.AfterFunc(preparing, func() { p.unstartedChecks.Add(-1) }).Stop()
			ctx, cancel := withPausableTimeout(t.Context(), limit, p.preparesCheck)
			defer cancel()
			<-ctx.Done()
			// A stall of the real machine can only add excuses, up to their bound.
			if took := time.Since(began); took < want || took > 11*limit {
				t.Errorf("with %v to prepare, it ran out after %v", preparing, took)
			}
		})
	}
}
