package backoff

import (
	"math"
	"testing"
	"time"
)

func TestPausesDoubleUpToTheLongest(t *testing.T) {
	var pause time.Duration
	for times, want := range []time.Duration{3, 6, 12, 20, 20} {
		if pause = Next(pause, 3, 20); pause != want || Doubled(3, times, 20) != want {
			t.Errorf("pause %d is %d or %d, want %d", times, pause, Doubled(3, times, 20), want)
		}
	}
	if got := Doubled(time.Second, math.MaxInt, time.Hour); got != time.Hour {
		t.Errorf("after countless failures the pause is %v", got)
	}
}
