// Package backoff computes pauses that double. It has no clock and draws no random numbers, so the pure state machines can use it too.
package backoff

import "time"

// Next returns the pause that follows another. The one that follows zero is first.
func Next(last, first, longest time.Duration) time.Duration { return min(max(2*last, first), longest) }

// Doubled returns the first pause doubled some number of times, but no more than the longest.
func Doubled(first time.Duration, times int, longest time.Duration) time.Duration {
	pause := min(first, longest)
	for ; times > 0 && pause > 0 && pause < longest; times-- {
		pause = Next(pause, first, longest)
	}
	return pause
}
