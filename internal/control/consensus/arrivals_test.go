package consensus

import (
	"math/rand/v2"
	"testing"
	"time"
)

// An entry that took the time of one that it replaced would put the fleet's clock ahead.
func TestEachEntryCountsFromItsLastWrite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var a arrivals
		a.note(0, 0)
		written := make([]time.Duration, 1+random.IntN(5)) // by index, beginning with what was on the disk
		next := 1                                          // to be applied
		for now := time.Duration(1); now < 200; now++ {
			first := len(written)
			switch random.IntN(4) {
			case 0: // Apply an entry, and pass over some, as is done with barriers and for a snapshot.
				if index := next + random.IntN(3); index < len(written) {
					if got := a.take(uint64(index)); got != written[index] {
						t.Fatalf("seed %d: entry %d was written at %d, and counts from %d", seed, index, written[index], got)
					}
					if next = index + 1; len(a.batches) > len(written)-index {
						t.Fatalf("seed %d: %d batches are kept for %d entries", seed, len(a.batches), len(written)-index)
					}
				}
				continue
			case 1: // A new leader replaces some.
				first = next + random.IntN(len(written)-next+1)
			}
			a.note(uint64(first), now)
			written = written[:first]
			for range 1 + random.IntN(3) {
				written = append(written, now)
			}
		}
	}
}
