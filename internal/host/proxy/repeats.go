package proxy

import (
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// The http front sends a GET or a HEAD that a program has left unanswered to its successor. That request may be what crashed the first,
// and the second crash is then the front's doing.

// exitNoticedWithin bounds the time from when a dying program's connections close until its supervisor asks why.
const exitNoticedWithin = 2 * time.Second

// repeats are the requests that a program has been sent after another had failed to answer them.
type repeats struct {
	open     atomic.Int64
	failedAt atomic.Int64 // on the boot clock; zero if none has failed
}

func (r *repeats) end(answered bool) {
	if !answered {
		r.failedAt.Store(int64(clock.Boot()))
	}
	r.open.Add(-1)
}

func (r *repeats) unanswered() bool {
	return r.open.Load() > 0 || r.failedAt.Load() != 0 && clock.Boot() < time.Duration(r.failedAt.Load())+exitNoticedWithin
}

// HadRepeatedRequest reports whether a program that has just exited had yet to answer a request that its predecessor had failed on.
func (b *Backend) HadRepeatedRequest() bool {
	for _, port := range b.byAddress {
		if port.repeats.unanswered() {
			return true
		}
	}
	return b.repeats.unanswered()
}
