package transfer

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
)

// A canary gets a build early, and perhaps as deltas against an older base than the other hosts have by the time that they want it.
// Hosts make no deltas, so it could give them only whole chunks. It is nearer than any store, so those would spread through the
// fleet. So it keeps quiet about such a build until the stores' deltas have had time to arrive, unless the host needs it for a rollback.
// See journal/after-the-hash.md.
const (
	canaryQuietFor = 30 * time.Second
	// A smaller build arrives whole sooner than a host finds another way to it.
	canaryQuietFromBytes = 32 << 20
)

// noteGroupBase must precede Cache.Begin for a build that is not whole. The caller holds mu.
func (n *Node) noteGroupBase(tracked *trackedBuild, stage *api.Stage) {
	tracked.groupBase = ""
	if stage.ForGroup && !n.isStore() && stage.SizeBytes >= canaryQuietFromBytes {
		tracked.groupBase = stage.Base
	}
}

// leavesToOthers reports whether a watch is to be withheld because this canary lacks the deltas that the peer could use.
func (n *Node) leavesToOthers(now swarm.Time, l *link, watch swarm.Message) bool {
	tracked, base := n.builds[watch.Subject.Build], watch.Subject.Base
	if tracked == nil || !tracked.whole || tracked.groupBase == "" {
		return false
	}
	hasOtherBase := l.peer.Node.Role == api.Role_ROLE_HOST && base != tracked.groupBase
	held, isHeld := l.withheld[watch.Slot]
	return hasOtherBase && watch.WaitsForDeltas() && (!isHeld || now-held.since < canaryQuietFor)
}
