package members

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has the orders that drain hosts, and end a drain. An order only marks the hosts. Each service then gives them their turns.

const (
	// ShardsFrom is the version of the state from which hosts may be drained or deferred, and files may have bounds by label and
	// run.advertise. An older leader would ignore all of those.
	ShardsFrom = 4

	longestTimedDrain = 365 * 24 * time.Hour
)

// OrderedToDrain returns the hosts whose programs an operator wants stopped. The caller must not change the set.
func (d *directory) OrderedToDrain() *roaring.Bitmap { return d.draining }

// changeDrain begins or ends the drain of the hosts that an order names or selects. A second order never shortens a drain, since
// the repair that the first was for may be under way.
func (reg Editor) changeDrain(by string, change *api.ChangeNodeRequest) error {
	hosts, subject, err := reg.hostsMeantBy(change)
	if err != nil {
		return err
	} else if err := reg.services.CheckNoLossOn(hosts); err != nil {
		return err
	}
	if change.Action == api.ChangeNodeRequest_ACTION_UNDRAIN {
		return reg.undrain(by, change, roaring.And(hosts, reg.draining), subject)
	}

	switch hosts.And(reg.AllHosts()); {
	case reg.Version() < ShardsFrom:
		return rejection.Conflictf("hosts can be drained once every controller has been upgraded")
	case strings.TrimSpace(change.Reason) == "":
		return rejection.Invalidf("draining a host needs a reason")
	case change.ForMs < 0 || change.ForMs > longestTimedDrain.Milliseconds():
		return rejection.Invalidf("a drain that ends by itself may last for up to a year")
	case hosts.IsEmpty():
		return rejection.Invalidf("%s has left the fleet", subject)
	}
	if services := reg.services.StoppedMostlyBy(hosts); len(services) > 0 && !change.AllowStop {
		return rejection.Conflictf("this would leave over half of the hosts of %s drained, or of one of its stages out of the count: if you mean that, add --allow-stop",
			fleet.FirstNames(services))
	}
	drain := &api.HostDrain{By: by, Reason: fleet.Line(change.Reason, maxSharedReasonBytes)}
	if now := reg.Now(); change.ForMs > 0 {
		drain.UntilFleetMs, drain.UntilUnixMs = now.FleetMs+change.ForMs, now.WallUnixMs+change.ForMs
		subject += fmt.Sprint(" for ", fleet.Millis(change.ForMs))
	}
	reg.changeHosts(hosts, func(n *api.Node) {
		drains := reg.drainsOf(n)
		if own := slices.IndexFunc(drains, func(d *api.HostDrain) bool { return d.By == by }); own < 0 {
			drains = append(drains, drain)
		} else if endOf(drains[own]) <= endOf(drain) {
			drains[own] = drain
		}
		n.Drain = joinDrains(drains, n.Drain.GetShared() || len(drains) > 1)
	})
	if change.AllowStop {
		reg.services.WaiveFloor(hosts)
	}
	reg.Record(by, "ordered the drain of %s: %s", subject, change.Reason)
	return nil
}

// undrain ends the operator's own drains of some drained hosts. One who has none may end a colleague's, as one may thaw a colleague's
// freeze, unless several have drained them: the repair that the other drain was for may be under way.
func (reg Editor) undrain(by string, change *api.ChangeNodeRequest, hosts *roaring.Bitmap, subject string) error {
	if hosts.IsEmpty() {
		return rejection.NotFoundf("there is no drain to end among %s: `fleetwave hosts` shows which are drained", subject)
	}
	isOwn := func(d *api.HostDrain) bool { return d.By == by }
	first, hasOwn, shared := reg.Host(hosts.Minimum()), false, false
	for number := range roaring.Values(hosts) {
		n := reg.Host(number)
		hasOwn = hasOwn || slices.ContainsFunc(reg.drainsOf(n), isOwn)
		shared = shared || n.Drain.Shared || n.Drain.By != first.Drain.By
	}
	switch {
	case change.All || !hasOwn && !shared:
		reg.setDrain(hosts, nil)
	case hasOwn:
		reg.changeHosts(hosts, func(n *api.Node) { n.Drain = joinDrains(slices.DeleteFunc(reg.drainsOf(n), isOwn), true) })
	default:
		return rejection.Conflictf("you have no drain among %s, and several operators have drained hosts there, as %s has %s (%s): "+
			"once none of them needs that any more, add --all", subject, first.Drain.By, first.Name, first.Drain.Reason)
	}
	stay := fleet.FirstNames(reg.HostNames(roaring.And(hosts, reg.draining)))
	reg.Record(by, "ended the drain of %s%s%s", subject, fleet.Suffix(", but not others' drains of ", stay), fleet.Suffix(": ", change.Reason))
	return nil
}

// drainsOf returns each operator's drain of a host, unless its time is up.
func (reg Editor) drainsOf(n *api.Node) []*api.HostDrain {
	if n.Drain == nil {
		return nil
	}
	longest := fleet.ShallowCopy(n.Drain)
	longest.Others, longest.Shared = nil, false
	isOver := func(d *api.HostDrain) bool { return endOf(d) <= reg.Now().FleetMs }
	return append([]*api.HostDrain{longest}, slices.DeleteFunc(slices.Clone(n.Drain.Others), isOver)...)
}

// joinDrains returns the drain that lasts longest, with the others in it, or nil if there is none.
func joinDrains(drains []*api.HostDrain, shared bool) *api.HostDrain {
	if len(drains) == 0 {
		return nil
	}
	slices.SortStableFunc(drains, func(a, b *api.HostDrain) int { return cmp.Compare(endOf(b), endOf(a)) })
	joined := fleet.ShallowCopy(drains[0])
	joined.Others, joined.Shared = drains[1:], shared
	return joined
}

func endOf(d *api.HostDrain) int64 { return cmp.Or(d.UntilFleetMs, math.MaxInt64) }

// setDrain ends the hosts' drains if it is given none.
func (reg Editor) setDrain(hosts *roaring.Bitmap, drain *api.HostDrain) {
	reg.changeHosts(hosts, func(n *api.Node) { n.Drain = drain })
}

// ExpiredDrains returns the hosts whose drains are over at a fleet time.
func (d *directory) ExpiredDrains(nowMs int64) *roaring.Bitmap {
	expired := roaring.New()
	for number := range roaring.Values(d.draining) {
		until := d.Host(number).Drain.UntilFleetMs
		Mark(expired, number, until != 0 && nowMs >= until)
	}
	return expired
}

// endDrains ends the drains of those of some hosts whose time is still up. An operator may just have prolonged one.
func (reg Editor) endDrains(encoded []byte) error {
	hosts, err := fleet.DecodeHosts(encoded)
	if err != nil {
		return rejection.Invalidf("%v", err)
	}
	if hosts.And(reg.ExpiredDrains(reg.Now().FleetMs)); !hosts.IsEmpty() {
		reg.setDrain(hosts, nil)
		reg.Record(orders.ByTrain, "ended the drains whose time was up (%d): %s", hosts.GetCardinality(), fleet.FirstNames(reg.HostNames(hosts)))
	}
	return nil
}

// AdoptDrains makes up for the orders that a restore has lost. It is given the hosts that a service's last goal shows to be
// drained, and those that it shows to be back.
func (reg Editor) AdoptDrains(drained, back *roaring.Bitmap) {
	if drained = roaring.AndNot(roaring.And(drained, reg.AllHosts()), reg.draining); !drained.IsEmpty() {
		reg.setDrain(drained, &api.HostDrain{By: orders.ByUnknown, Reason: "ordered before the restore"})
		reg.Record(orders.ByTrain, "kept the drain of %s, whose order a restore has lost", fleet.FirstNames(reg.HostNames(drained)))
	}
	if back = roaring.And(back, reg.draining); !back.IsEmpty() {
		reg.setDrain(back, nil)
		reg.Record(orders.ByTrain, "ended the drain of %s, as an order did that a restore has lost", fleet.FirstNames(reg.HostNames(back)))
	}
}

// ProlongDrains follows a loss. A lost order may have prolonged any drain, so each now lasts until a person ends it.
func (reg Editor) ProlongDrains() {
	timed := roaring.New()
	for number := range roaring.Values(reg.draining) {
		Mark(timed, number, slices.ContainsFunc(reg.drainsOf(reg.Host(number)), func(d *api.HostDrain) bool { return d.UntilFleetMs != 0 }))
	}
	if timed.IsEmpty() {
		return
	}
	reg.changeHosts(timed, func(n *api.Node) {
		drains := reg.drainsOf(n)
		for i, d := range drains {
			drains[i] = &api.HostDrain{By: d.By, Reason: d.Reason}
		}
		n.Drain = joinDrains(drains, n.Drain.Shared)
	})
	reg.Record(orders.ByTrain, "took the time limit off the drain of %s, since a lost order may have prolonged it", fleet.FirstNames(reg.HostNames(timed)))
}
