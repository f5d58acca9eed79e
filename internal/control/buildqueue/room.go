package buildqueue

import (
	"time"

	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// waitsForRoom reports whether a job is put off because a store is short of room. A store deletes a build only some time after that
// has been given up, so builds that cannot ship now must not come faster than that. A round never waits, since it may free a held commit.
func (q *Queue) waitsForRoom(now time.Duration, j job) bool {
	tooSoon := now < q.lastServed[j.svc.Name()]+fleet.UnlistedGrace/2
	switch {
	case q.ShortOfRoom == nil || !q.ShortOfRoom() || j.Urgency == judge.Blocking || j.Round != nil:
		return false
	case j.svc.FrozenBecause != "":
		// Its newest commit may be the fix that an operator is waiting to ship.
		return j.Entry != j.svc.Line().Head() || tooSoon
	}
	// A shortage may last for good, so these are only slowed down.
	return j.Urgency == judge.Spare && tooSoon
}
