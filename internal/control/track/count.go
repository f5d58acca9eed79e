package track

import (
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has the ways in which a host comes to count, or stops counting, after it has enrolled.

// CountableIn returns the hosts that a rollout counts, or would without the rules ignore_silent and ignore_slow.
func CountableIn(r *api.Rollout) *roaring.Bitmap {
	return roaring.FastOr(fleet.Hosts(r.GetCountedHosts()), fleet.Hosts(r.GetIgnoredHosts()), fleet.Hosts(r.GetHostNotes().GetSlow()))
}

// Uncount takes hosts out of the count of the running rollout for good, and reports whether any was in.
func (tr Editor) Uncount(hosts *roaring.Bitmap) bool {
	countable := CountableIn(tr.Running())
	if !countable.Intersects(hosts) {
		return false
	}
	tr.divideCount(roaring.AndNot(countable, hosts))
	tr.UncountedHosts = fleet.EncodeHosts(roaring.Or(fleet.Hosts(tr.UncountedHosts), roaring.And(countable, hosts)))
	return true
}

// Recount undoes Uncount for the hosts that have their places again, and reports whether any has. A rollout that has lost all its hosts
// is about to end.
func (tr Editor) Recount(hosts *roaring.Bitmap) bool {
	r, uncounted := tr.Running(), fleet.Hosts(tr.UncountedHosts)
	if r.GetHostCount() == 0 || !uncounted.Intersects(hosts) {
		return false
	}
	back := roaring.FastAnd(uncounted, hosts, tr.countableIn(int(r.StageIndex)))
	if back.IsEmpty() {
		return false
	}
	tr.divideCount(roaring.Or(CountableIn(r), back))
	tr.UncountedHosts = fleet.EncodeIfAny(roaring.AndNot(uncounted, back))
	return true
}

// divideCount divides the running rollout's countable hosts into the silent, the slow and the counted.
func (tr Editor) divideCount(hosts *roaring.Bitmap) {
	r, silent := tr.Running(), tr.ignoredAmong(hosts)
	counted := roaring.AndNot(hosts, silent)
	if r.HostNotes.GetSlow() != nil {
		room := tr.MayIgnoreSlow(hosts, fleet.Count(silent))
		slow := fleet.FirstHosts(roaring.And(counted, fleet.Hosts(r.HostNotes.Slow)), room)
		counted.AndNot(slow)
		editNotes(r).Slow = fleet.EncodeIfAny(slow)
	}
	r.CountedHosts, r.HostCount, r.IgnoredHosts = fleet.EncodeHosts(counted), uint32(counted.GetCardinality()), fleet.EncodeIfAny(silent)
}

// Countable returns the members that no operator has excluded, pinned or drained, and that are not canaries.
func (tr *Track) Countable() *roaring.Bitmap {
	return roaring.AndNot(tr.Members(), roaring.FastOr(tr.registry.Excluded(), tr.outOfCountAsCanaries(), tr.Drained(), tr.Pinned()))
}

// Counted returns the hosts that a new rollout would count.
func (tr *Track) Counted() *roaring.Bitmap {
	countable := tr.Countable()
	countable.AndNot(tr.ignoredAmong(countable))
	return countable
}

// ignoredAmong returns those of a rollout's hosts that the rule ignore_silent takes out of its count. It applies the rule's
// limit again, because the service may have shrunk, or the rule changed, since the leader named them.
func (tr *Track) ignoredAmong(hosts *roaring.Bitmap) *roaring.Bitmap {
	if tr.IgnoredHosts == nil {
		return roaring.New()
	}
	return fleet.FirstHosts(roaring.And(hosts, fleet.Hosts(tr.IgnoredHosts)), tr.MayIgnoreSilent(hosts))
}

// ignoreHosts replaces the hosts that are out of the count for their silence, in the running rollout too.
func (tr Editor) ignoreHosts(encoded []byte) error {
	hosts, err := fleet.DecodeHosts(encoded)
	if err != nil {
		return rejection.Invalidf("%v", err)
	}
	if !hosts.IsEmpty() && tr.Spec.Policy.IgnoreSilent == nil {
		return rejection.Conflictf("%s has no rule for silent hosts", tr.Name())
	}
	by, before := "rollout.ignore_silent of "+tr.Name(), fleet.Hosts(tr.IgnoredHosts)
	if added := tr.registry.HostNames(roaring.AndNot(hosts, before)); len(added) > 0 {
		tr.registry.Record(by, "stopped counting %s, silent for %v",
			strings.Join(added, ", "), fleet.Millis(tr.Spec.Policy.IgnoreSilent.AfterMs))
	}
	if removed := tr.registry.HostNames(roaring.AndNot(before, hosts)); len(removed) > 0 {
		tr.registry.Record(by, "no longer ignores %s", strings.Join(removed, ", "))
	}
	tr.IgnoredHosts = fleet.EncodeIfAny(hosts)
	if r := tr.Running(); r != nil {
		tr.divideCount(CountableIn(r))
	}
	return nil
}
