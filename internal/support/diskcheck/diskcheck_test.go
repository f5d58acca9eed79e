package diskcheck

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestADiskHangsOnlyWhileAWriteIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience = 10 * time.Second
		answer := make(chan struct{})
		c := Check{Patience: patience, Write: func() { <-answer }}
		expect := func(after time.Duration, want bool) {
			t.Helper()
			if time.Sleep(after); c.Hangs() != want {
				t.Errorf("it does not say %v", want)
			}
		}
		expect(0, false)
		expect(patience, false)
		expect(time.Second, true)
		close(answer)
		expect(time.Second, false)
		expect(time.Hour, false)
	})
}
