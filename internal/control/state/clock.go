package state

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A Clock is one controller's estimate of the fleet's time. The leader's is the fleet's time. A follower's is that of
// the newest entry that it has applied, plus what has passed on its own boot clock since. So a new leader goes on from
// where the old one would be, and no wall clock comes into it.
//
// A follower's estimate lags by the time that the entry took to arrive, which uses up a little of a deadline's slack.
// It must never run ahead, or an election would shorten a bake, so Follow also sets the clock back when necessary.
type Clock struct {
	offset time.Duration
}

// StartClock returns a clock that reads zero now.
func StartClock(boot time.Duration) Clock { return Clock{offset: -boot} }

// Read returns the fleet's time.
func (c *Clock) Read(boot time.Duration) time.Duration { return boot + c.offset }

// Advance adds time that is known to have passed.
func (c *Clock) Advance(by time.Duration) { c.offset += by }

// Stamped is a state that knows the time of its last entry.
type Stamped interface{ Now() *api.Stamp }

// Follow sets the clock by the entry that has just been applied, which must have been stamped before this reading of the boot clock.
// A leader does not call it.
func (c *Clock) Follow(boot time.Duration, s Stamped) {
	c.offset = fleet.Millis(s.Now().GetFleetMs()) - boot
}
