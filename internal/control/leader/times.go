package leader

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Times splits the time since a commit was seen into building, transferring, starting and baking. The rest is queueing. The time
// ends when the commit ships or is reverted, and a commit that is never to ship has none.
func (s statusReader) Times(now *api.Stamp, svc *state.Service, c *api.Commit) *api.CommitTimes {
	times := &api.CommitTimes{}
	if c.Ignored || c.Dropped && c.Shipped == nil {
		return times
	}
	r := svc.RunningCarrier(c)
	if c.ShippedIn != "" {
		_, r, _ = s.State.FindRollout(c.ShippedIn)
	} else if r == nil {
		r = svc.LastCarrier(c)
	}
	until := cmp.Or(c.Shipped, svc.CommitByID(c.RevertedBy).GetSeen(), now)
	// The phases are counted from the last to the first. What happened before the commit was seen does not count: a revert's tree
	// may have been built by then.
	times.QueueMs = fleet.ElapsedMs(c.Seen, until)
	spend := func(phase *int64, ms int64) {
		ms = min(ms, times.QueueMs)
		*phase, times.QueueMs = *phase+ms, times.QueueMs-ms
	}
	if ended := r.GetEnding().GetEnded(); ended != nil && ended.FleetMs < until.FleetMs {
		until = ended
	}
	// A wave is starting from when it opens until enough hosts are healthy, and then baking until the next wave opens.
	// The time before the first wave is the transfer.
	for _, wave := range slices.Backward(r.GetWaves()) {
		reached := cmp.Or(wave.Reached, until)
		spend(&times.BakeMs, fleet.ElapsedMs(reached, until))
		spend(&times.StartMs, fleet.ElapsedMs(wave.Opened, reached))
		until = wave.Opened
	}
	if r != nil {
		spend(&times.TransferMs, fleet.ElapsedMs(r.Accepted, until))
	}
	built := cmp.Or(svc.Commit(r.GetToSeq()), c)
	if claim := s.Builds.ClaimOn(fleet.Millis(now.FleetMs), svc, built); claim != nil && built.Built == nil {
		spend(&times.BuildMs, max(0, now.FleetMs-claim.Since.Milliseconds()))
	} else {
		spend(&times.BuildMs, built.BuildTookMs)
	}
	return times
}
