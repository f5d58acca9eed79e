package track

import (
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has the ways in which a host comes to count, or stops counting, after it has enrolled.

// Uncount takes a host out of the count of a service's running rollout for good, and reports whether it was in.
func (tr Editor) Uncount(number uint32) bool {
	r := tr.Running()
	if r == nil {
		return false
	}
	counted, ignored := fleet.Hosts(r.CountedHosts), fleet.Hosts(r.IgnoredHosts)
	if counted.CheckedRemove(number) || ignored.CheckedRemove(number) {
		setCount(r, counted, ignored)
		tr.UncountedHosts = fleet.EncodeHosts(roaring.Or(fleet.Hosts(tr.UncountedHosts), roaring.BitmapOf(number)))
		return true
	}
	return false
}

// Recount undoes uncount if a host has its place again, and reports whether it has. A rollout that has lost all its hosts is about to end.
func (tr Editor) Recount(number uint32) bool {
	r, uncounted := tr.Running(), fleet.Hosts(tr.UncountedHosts)
	if r.GetHostCount() == 0 || !uncounted.CheckedRemove(number) || !tr.countableIn(int(r.StageIndex)).Contains(number) {
		return false
	}
	all := roaring.FastOr(fleet.Hosts(r.CountedHosts), fleet.Hosts(r.IgnoredHosts), roaring.BitmapOf(number))
	ignored := tr.ignoredAmong(all)
	setCount(r, roaring.AndNot(all, ignored), ignored)
	tr.UncountedHosts = fleet.EncodeIfAny(uncounted)
	return true
}

func setCount(r *api.Rollout, counted, ignored *roaring.Bitmap) {
	r.CountedHosts, r.HostCount = fleet.EncodeHosts(counted), uint32(counted.GetCardinality())
	r.IgnoredHosts = fleet.EncodeIfAny(ignored)
}

// Countable returns the members that no operator has taken out of the count, and that are not canaries.
func (tr *Track) Countable() *roaring.Bitmap {
	return roaring.AndNot(tr.Members(), roaring.Or(tr.registry.Excluded(), tr.outOfCountAsCanaries()))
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
	ignored := roaring.And(hosts, fleet.Hosts(tr.IgnoredHosts)).ToArray()
	limit := fleet.MayIgnore(tr.Spec.Policy, int(hosts.GetCardinality()))
	return roaring.BitmapOf(ignored[:min(len(ignored), limit)]...)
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
		tr.registry.Record(by, "stopped counting %s, silent for %v or gone for good",
			strings.Join(added, ", "), fleet.Millis(tr.Spec.Policy.IgnoreSilent.AfterMs))
	}
	if removed := tr.registry.HostNames(roaring.AndNot(before, hosts)); len(removed) > 0 {
		tr.registry.Record(by, "no longer ignores %s", strings.Join(removed, ", "))
	}
	tr.IgnoredHosts = fleet.EncodeIfAny(hosts)
	if r := tr.Running(); r != nil {
		all := roaring.Or(fleet.Hosts(r.CountedHosts), fleet.Hosts(r.IgnoredHosts))
		ignored := tr.ignoredAmong(all)
		setCount(r, roaring.AndNot(all, ignored), ignored)
	}
	return nil
}

// nameIgnored adds to a success the hosts that the rule ignore_silent kept out of its count.
func (tr *Track) nameIgnored(r *api.Rollout, ending *api.Ending) {
	if ending.Ignored = tr.registry.HostNames(fleet.Hosts(r.IgnoredHosts)); len(ending.Ignored) > 0 {
		ending.Reason += shareWith(r, ending, "the silent hosts that are out of the count", ending.Ignored)
	}
}
