package consensus

import (
	"sync"
	"time"
)

// arrivals knows by when each entry that has yet to be applied had reached this controller. It never names a time before that.
type arrivals struct {
	mu      sync.Mutex
	batches []arrival // in the order of the log
}

// An arrival holds for the entries from first up to the next arrival's.
type arrival struct {
	first uint64
	at    time.Duration // by the boot clock
}

// note is called before the entries from first on are written or replaced.
func (a *arrivals) note(first uint64, at time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.batches) > 0 && a.batches[len(a.batches)-1].first >= first {
		a.batches = a.batches[:len(a.batches)-1]
	}
	a.batches = append(a.batches, arrival{first, at})
}

// take returns an entry's time, and forgets those of earlier batches.
func (a *arrivals) take(index uint64) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.batches) > 1 && a.batches[1].first <= index {
		a.batches = a.batches[1:]
	}
	return a.batches[0].at
}
