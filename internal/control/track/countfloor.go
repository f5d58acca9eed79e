package track

import (
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// At least half of a stage's hosts count towards a success, whichever ways the others have taken out of the count. That is the floor.
// An order that would break it must be confirmed, and the hosts that are out by then are waived: the floor is half of the rest. The rules
// ignore_silent and ignore_slow get only the room that the orders have left. Canaries are no part of any of this. See journal/count.md.

// waiversFrom is the version of the state from which confirmations are on record.
const waiversFrom = 5

// canariesAside returns the members that would not count even without any order.
func (tr *Track) canariesAside() *roaring.Bitmap {
	return roaring.Or(tr.outOfCountAsCanaries(), tr.labelledCanaries)
}

// namedByOrders returns the hosts of all exclusions, drains, pins and tryouts.
func (tr *Track) namedByOrders() *roaring.Bitmap {
	return roaring.FastOr(tr.registry.Excluded(), tr.ToDrain(), tr.Drained(), tr.pinnedOrWaiting())
}

// orderedOut returns the members that exclusions, drains, pins and tryouts keep out of the count, or are about to.
func (tr *Track) orderedOut() *roaring.Bitmap {
	hosts := roaring.And(tr.namedByOrders(), tr.Members())
	if !hosts.IsEmpty() {
		hosts.AndNot(tr.canariesAside())
	}
	return hosts
}

// BreaksFloor reports whether an order that takes some hosts out of the count must be confirmed. That is so if it would leave a stage
// with fewer to count than before, and under half of its hosts.
func (tr *Track) BreaksFloor(hosts *roaring.Bitmap) bool {
	return tr.Members().Intersects(hosts) && tr.breaksFloorBeyond(hosts, tr.orderedOut())
}

// pinBreaksFloor is the same for a pin. It makes no difference if another order has the hosts out already, since the pin may outlast that.
func (tr *Track) pinBreaksFloor(hosts *roaring.Bitmap) bool {
	return tr.breaksFloorBeyond(hosts, tr.pinnedOrWaiting())
}

func (tr *Track) breaksFloorBeyond(hosts, outAlready *roaring.Bitmap) bool {
	if tr.Deleted || !tr.Members().Intersects(hosts) {
		return false
	}
	out, canaries := tr.orderedOut(), tr.canariesAside()
	fresh := roaring.AndNot(hosts, roaring.Or(outAlready, tr.labelledCanaries)) // A counted host takes the place of any other canary.
	for stage := range tr.Stages {
		placed := tr.HostsPlacedIn(stage)
		if placed.Intersects(fresh) && 2*int(placed.AndCardinality(roaring.Or(out, fresh))) > fleet.Count(roaring.AndNot(placed, canaries)) {
			return true
		}
	}
	return false
}

// WaiveFloor records that an order about some hosts has been confirmed, and reports whether that changes anything. The order must have
// been carried out.
func (tr Editor) WaiveFloor(hosts *roaring.Bitmap) bool {
	if tr.Deleted || !tr.Members().Intersects(hosts) {
		return false
	}
	out, canaries := tr.orderedOut(), tr.canariesAside()
	waived := roaring.And(out, fleet.Hosts(tr.WaivedHosts))
	for stage := range tr.Stages {
		all := roaring.AndNot(tr.HostsPlacedIn(stage), canaries)
		r := tr.Running() // It may count fewer, since hosts that were out when it began do not join it.
		runsShort := r != nil && int(r.StageIndex) == stage && tr.WhyBelowFloor(r) != ""
		if all.Intersects(hosts) && (runsShort || 2*int(all.AndCardinality(out)) > fleet.Count(all)) {
			waived.Or(roaring.And(all, out))
		}
	}
	if waived.Equals(fleet.Hosts(tr.WaivedHosts)) {
		return false
	}
	if tr.WaivedHosts = fleet.EncodeIfAny(waived); tr.Running() != nil {
		tr.divideCount(CountableIn(tr.Running()))
	}
	return true
}

// ForgetEndedWaivers ends the waivers of the hosts that no order keeps out any more, and reports whether there were any.
func (tr Editor) ForgetEndedWaivers() bool {
	if tr.WaivedHosts == nil {
		return false
	}
	waived := fleet.Hosts(tr.WaivedHosts)
	left := roaring.And(waived, tr.namedByOrders())
	if left.Equals(waived) {
		return false
	}
	tr.WaivedHosts = fleet.EncodeIfAny(left)
	return true
}

// unwaivedBeside returns the hosts that orders keep out of the count without a waiver, in the stages that have any of some other hosts.
func (tr *Track) unwaivedBeside(hosts *roaring.Bitmap) *roaring.Bitmap {
	if tr.main != nil || tr.registry.Version() < waiversFrom || tr.RunsOnce() { // A tryout has hosts of its own, and a single run needs only one.
		return roaring.New()
	}
	out := roaring.AndNot(tr.orderedOut(), roaring.Or(hosts, fleet.Hosts(tr.WaivedHosts)))
	for stage := 0; stage < len(tr.Stages) && !out.IsEmpty(); stage++ {
		if placed := tr.HostsPlacedIn(stage); !placed.Intersects(hosts) {
			out.AndNot(placed)
		}
	}
	return out
}

// roomAboveFloor is how many of some countable hosts the rules may take out of the count.
func (tr *Track) roomAboveFloor(countable *roaring.Bitmap) int {
	return max(0, fleet.Count(countable)-fleet.Count(tr.unwaivedBeside(countable))) / 2
}

// MayIgnoreSilent is how many of some countable hosts the rule ignore_silent may take out of the count.
func (tr *Track) MayIgnoreSilent(countable *roaring.Bitmap) int {
	if tr.Spec.Policy.GetIgnoreSilent() == nil {
		return 0
	}
	return min(fleet.MayIgnore(tr.Spec.Policy, fleet.Count(countable)), tr.roomAboveFloor(countable))
}

// MayIgnoreSlow is the same for the rule ignore_slow, given how many of them are ignored for their silence.
func (tr *Track) MayIgnoreSlow(countable *roaring.Bitmap, silent int) int {
	if tr.Spec.Policy.GetIgnoreSlow() == nil {
		return 0
	}
	return min(fleet.MayIgnoreSlow(tr.Spec.Policy, fleet.Count(countable), silent), max(0, tr.roomAboveFloor(countable)-silent))
}

// WhyStageIsBelowFloor says why no rollout in a stage could succeed, and what would help, or is empty. Every order may have kept to the floor,
// if the stage has shrunk since or the service is newer.
func (tr *Track) WhyStageIsBelowFloor(stage int) string {
	countable := tr.countableIn(stage)
	out := tr.unwaivedBeside(countable)
	if fleet.Count(out) <= fleet.Count(countable) {
		return ""
	}
	return fmt.Sprintf("orders keep %d of its %d hosts%s out of the count (%s): end some of them, or give one again with --yes (a drain with --allow-stop)",
		fleet.Count(out), fleet.Count(out)+fleet.Count(countable), fleet.Suffix(" in stage ", lists.At(tr.Spec.Stages, stage).GetName()),
		fleet.FirstNames(tr.registry.HostNames(out)))
}

// WhyBelowFloor says why the running rollout counts too few hosts for a success, or is empty.
func (tr *Track) WhyBelowFloor(r *api.Rollout) string {
	if !tr.bringsARelease(r) {
		return ""
	}
	countable := CountableIn(r)
	all := fleet.Count(roaring.FastOr(countable, tr.unwaivedBeside(countable), fleet.Hosts(r.HostNotes.GetLeft())))
	if 2*int(r.HostCount) >= all {
		return ""
	}
	return fmt.Sprintf("it counts only %d of %d hosts, and a success needs half of them", r.HostCount, all)
}
