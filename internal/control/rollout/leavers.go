package rollout

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host that has left the fleet leaves the running rollout too, unless the build could be why it left: an autoscaler shuts down
// the machines that it finds unhealthy. Such a host stays in the count until an operator excludes it.

// uncountLeavers returns the command that takes the hosts that have left out of the rollout's count, or nil.
func (p *progress) uncountLeavers() *api.Command {
	left := roaring.New()
	for host := range roaring.Values(roaring.AndNot(p.counted, p.state.Members(p.svc))) {
		if p.state.Host(host).Left {
			left.Add(host)
		}
	}
	if left.IsEmpty() {
		return nil
	}
	if left.AndNot(p.mayBeDrivenAway(left)); left.IsEmpty() {
		return nil
	}
	return &api.Command{Kind: &api.Command_UncountLeavers{UncountLeavers: fleet.EncodeHosts(left)}}
}

// mayBeDrivenAway returns the hosts that the build could have made leave.
func (p *progress) mayBeDrivenAway(left *roaring.Bitmap) *roaring.Bitmap {
	if p.leaveFasterThanOthers(roaring.Or(left, state.Hosts(p.LeftHosts))) {
		return p.assigned
	}
	// A program that never gets ready has not failed until its start times out, and an autoscaler may be quicker than that.
	unwell := roaring.Or(p.failed, roaring.AndNot(p.started, p.tried))
	if len(p.Waves) == 0 || p.began <= fleet.Millis(p.Waves[0].Opened.FleetMs) {
		return unwell
	}
	// An earlier leader may have been told of a failure that this one has not.
	unheard := roaring.AndNot(p.assigned, roaring.Or(p.started, p.evidence.heardFrom))
	return roaring.Or(unwell, unheard)
}

// leaveFasterThanOthers reports whether more of the hosts with the build have left than chance and the other hosts' departures explain.
// Once every host has the build there are no others, and it takes more than half.
func (p *progress) leaveFasterThanOthers(left *roaring.Bitmap) bool {
	all := roaring.Or(p.counted, left)
	told := p.toldAmong(all)
	explained := count(told) / 2
	if others := roaring.AndNot(all, told); !others.IsEmpty() {
		explained = count(told)/10 + 2*count(told)*int(others.AndCardinality(left))/count(others)
	}
	return int(told.AndCardinality(left)) > max(1, explained)
}
