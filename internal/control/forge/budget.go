package forge

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A Budget is the calls that may be made with one token. Forges count by account, so services that have the same token share
// one. A minute's worth of calls can be saved up, and half of that is kept for the calls that matter most.
type Budget struct {
	mu          sync.Mutex
	calls       *rate.Limiter
	pausedUntil time.Time
}

// SetRate must be called before the budget is used.
func (b *Budget) SetRate(callsPerHour uint32) {
	b.mu.Lock()
	defer b.mu.Unlock()
	limit, burst := rate.Limit(float64(callsPerHour)/time.Hour.Seconds()), int(callsPerHour/60)
	if b.calls == nil {
		b.calls = rate.NewLimiter(limit, burst)
	}
	b.calls.SetLimit(limit)
	b.calls.SetBurst(burst)
}

// allows reports whether a piece of work may begin. One that takes several calls can overdraw the budget, which delays the next.
func (b *Budget) allows(important bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	needed := 1.0
	if !important {
		needed += float64(b.calls.Burst() / 2)
	}
	return b.calls.Tokens() >= needed && !time.Now().Before(b.pausedUntil)
}

func (b *Budget) spend() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.calls.Reserve()
}

// pause allows nothing for as long as the forge has asked.
func (b *Budget) pause(d time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if until := time.Now().Add(d); until.After(b.pausedUntil) {
		b.pausedUntil = until
	}
}
