package guardcall

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALastingDelayMakesAConnectionSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quick, slow = 80 * time.Millisecond, time.Second
		var client Client
		s := new(session)
		echo := func(times int, took, want time.Duration) {
			t.Helper()
			for range times {
				s.echoes.sent()
				time.Sleep(took)
				s.echoes.returned()
			}
			if got := client.Slowness(); got != want {
				t.Errorf("its slowness is %v, want %v", got, want)
			}
		}
		echo(0, 0, MaxSilence)
		client.session.Store(s)
		echo(10, quick, quick)
		echo(keptEchoes-1, slow, quick)
		echo(1, slow, slow)
		echo(1, quick, quick)
	})
}
