package forge

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A Budget is the calls that may be made with one token. Forges count by account, so services that have the same token share
// one. A minute's worth of calls can be saved up, and half of that is kept for the calls that matter most. When calls are short,
// they go to the service whose work matters most, and among equals to the one that has waited longest.
type Budget struct {
	mu          sync.Mutex
	calls       *rate.Limiter
	pausedUntil time.Time
	// waiting has the Reporters that were refused when they last asked.
	waiting map[*Reporter]waiter
}

// A waiter keeps its place in the queue only by asking again within placeKeptFor, so one that has stopped holds nobody up.
type waiter struct {
	priority       priority
	since, askedAt time.Time
}

const placeKeptFor = 3 * lookEvery

func (w waiter) before(other waiter) bool {
	return w.priority < other.priority || w.priority == other.priority && w.since.Before(other.since)
}

// SetRate must be called before the budget is used.
func (b *Budget) SetRate(callsPerHour uint32) {
	b.mu.Lock()
	defer b.mu.Unlock()
	limit, burst := rate.Limit(float64(callsPerHour)/time.Hour.Seconds()), int(callsPerHour/60)
	if b.calls == nil {
		b.calls, b.waiting = rate.NewLimiter(limit, burst), map[*Reporter]waiter{}
	}
	b.calls.SetLimit(limit)
	b.calls.SetBurst(burst)
}

// allows reports whether a piece of work may begin, which takes a call for itself and one for each Reporter that is ahead of it. Work that
// takes several calls can overdraw the budget, which delays the next.
func (b *Budget) allows(who *Reporter, p priority) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(b.waiting, func(_ *Reporter, w waiter) bool { return now.Sub(w.askedAt) > placeKeptFor })
	asking := waiter{priority: p, since: cmp.Or(b.waiting[who].since, now), askedAt: now}
	delete(b.waiting, who)

	needed := 1
	if !p.important() {
		needed += b.calls.Burst() / 2
	}
	for _, other := range b.waiting {
		if other.before(asking) {
			needed++
		}
	}
	if b.calls.Tokens() >= float64(needed) && !now.Before(b.pausedUntil) {
		return true
	}
	b.waiting[who] = asking
	return false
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
