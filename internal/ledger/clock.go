package ledger

import "time"

// A Clock is one controller's estimate of the fleet's time: that of the newest entry that it has applied, plus what has
// passed on its own boot clock since. A follower keeps it too, so a new leader goes on from where the old one would
// be, and no wall clock comes into it. It can be behind by the time that an entry takes to arrive, and never ahead.
type Clock struct {
	offset time.Duration
}

// StartClock returns a clock that reads zero now.
func StartClock(boot time.Duration) Clock { return Clock{offset: -boot} }

// Read returns the fleet's time.
func (c *Clock) Read(boot time.Duration) time.Duration { return boot + c.offset }

// Observe notes that the fleet's time has reached at least this.
func (c *Clock) Observe(boot, fleetTime time.Duration) { c.offset = max(c.offset, fleetTime-boot) }
