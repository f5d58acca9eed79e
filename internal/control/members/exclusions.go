package members

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has the orders that take hosts out of the count and put them back, and the end of an exclusion without an order.

const (
	// maxSharedReasonBytes limits the copy of an order's reason that each of several hosts keeps. The audit record has all of it.
	maxSharedReasonBytes = 100
	// maxSelectorValues bounds the work of an order, which compares each of its values with each host.
	maxSelectorValues = 1000
)

// notesHostsFrom is the version of the state from which exclusions end by themselves, and rollouts have api.HostNotes. An older leader
// would not name the hosts that the notes take out of the count.
const notesHostsFrom = 4

// NotesHosts reports whether the state has that version.
func (reg *Registry) NotesHosts() bool { return reg.Version() >= notesHostsFrom }

// NeedsConfirming is the refusal of an order that would take most hosts of some services out of the count.
func NeedsConfirming(services ...string) error {
	return rejection.Conflictf("%s %s, or of one of its stages, whose rollouts would then succeed on the rest alone", fleet.TakesMostHosts, fleet.FirstNames(services))
}

// changeCount excludes or includes the hosts that an order names or selects.
func (reg Editor) changeCount(by string, change *api.ChangeNodeRequest) error {
	hosts, subject, err := reg.hostsMeantBy(change)
	if err != nil {
		return err
	} else if change.Action == api.ChangeNodeRequest_ACTION_INCLUDE {
		return reg.include(by, change, hosts, subject)
	} else if change.Reason == "" {
		return rejection.Invalidf("taking a host out of the count needs a reason")
	}
	reason, ends := change.Reason, api.Node_EXCLUSION_ENDS_AFTER_ABSENCE
	if change.UntilIncluded || !reg.NotesHosts() {
		ends, subject = api.Node_EXCLUSION_ENDS_UNSPECIFIED, subject+" until included"
	}
	if change.Hosts != nil {
		if !change.UntilIncluded && !reg.NotesHosts() {
			return rejection.Conflictf("an exclusion cannot end by itself until every controller has been upgraded: give --until-included")
		}
		reason = fleet.Clip(reason, maxSharedReasonBytes)
	}
	if services := reg.services.LosingMostTo(hosts); len(services) > 0 && !change.Confirmed {
		return NeedsConfirming(services...)
	}
	reg.changeHosts(hosts, func(n *api.Node) { addExclusion(n, &api.Exclusion{By: by, Reason: reason, Ends: ends}) })
	if reg.services.Uncount(hosts); change.Confirmed {
		reg.services.WaiveFloor(hosts)
	}
	reg.Record(by, "excluded %s: %s", subject, change.Reason)
	return nil
}

// include ends the caller's own exclusions among some hosts, or else those of one colleague. A host that several have excluded stays out
// until each of them, or an order with `all`, has included it.
func (reg Editor) include(by string, change *api.ChangeNodeRequest, hosts *roaring.Bitmap, subject string) error {
	excluded, authors, shared := roaring.And(hosts, reg.excluded), map[string]bool{}, false
	for number := range roaring.Values(excluded) {
		shared = shared || len(reg.Host(number).Exclusions) > 0
		for _, e := range exclusionsOf(reg.Host(number)) {
			authors[cmp.Or(e.By, by)] = true // Version 0.5 did not record whose an exclusion is.
		}
	}
	if !authors[by] && (shared || len(authors) > 1) && !change.All {
		return rejection.Conflictf("the exclusions of %s are those of %s: once nobody needs them any more, add --all",
			subject, fleet.FirstNames(slices.Sorted(maps.Keys(authors))))
	}
	ends := func(e *api.Exclusion) bool { return change.All || !authors[by] || cmp.Or(e.By, by) == by }
	reg.changeHosts(excluded, func(n *api.Node) { setExclusions(n, slices.DeleteFunc(exclusionsOf(n), ends)) })
	reg.services.Recount(hosts)
	reg.services.ForgetEndedWaivers()

	if change.Hosts != nil && !excluded.Equals(hosts) {
		subject += fmt.Sprintf(", of which %d had been excluded", excluded.GetCardinality())
	}
	kept := fleet.FirstNames(reg.HostNames(roaring.And(excluded, reg.excluded)))
	reg.Record(by, "included %s%s%s", subject, fleet.Suffix(", but others still exclude ", kept), fleet.Suffix(": ", change.Reason))
	return nil
}

// exclusionsOf returns the orders that keep a host out of the count. The caller may change the list, but not its elements.
func exclusionsOf(n *api.Node) []*api.Exclusion {
	switch {
	case n.ExcludedBecause == "":
		return nil
	case len(n.Exclusions) > 0:
		return slices.Clone(n.Exclusions)
	}
	return []*api.Exclusion{{By: n.ExcludedBy, Reason: n.ExcludedBecause, Ends: n.ExclusionEnds}}
}

// addExclusion never shortens an earlier one, since the repair that it was for may be under way. It takes the place of its author's last.
func addExclusion(n *api.Node, added *api.Exclusion) {
	all := exclusionsOf(n)
	switch own := slices.IndexFunc(all, func(e *api.Exclusion) bool { return e.By == added.By }); {
	case own < 0:
		all = append(all, added)
	case all[own].Ends != api.Node_EXCLUSION_ENDS_UNSPECIFIED || added.Ends == api.Node_EXCLUSION_ENDS_UNSPECIFIED:
		all[own] = added
	}
	setExclusions(n, all)
}

// setExclusions is the only writer of a host's exclusions. It sums them up by the one that will last longest.
func setExclusions(n *api.Node, all []*api.Exclusion) {
	wasShared := n.ExcludedBecause != "" && len(n.Exclusions) > 0
	n.Exclusions, n.ExcludedBy, n.ExcludedBecause, n.ExclusionEnds = nil, "", "", api.Node_EXCLUSION_ENDS_UNSPECIFIED
	if len(all) == 0 {
		return
	}
	var reasons []string
	n.ExclusionEnds = api.Node_EXCLUSION_ENDS_ON_RETURN
	for _, e := range all {
		reasons, n.ExclusionEnds = append(reasons, e.Reason), min(n.ExclusionEnds, e.Ends)
	}
	if n.ExcludedBecause = strings.Join(slices.Compact(reasons), "; "); len(all) > 1 || wasShared {
		n.Exclusions = all
	} else {
		n.ExcludedBy = all[0].By
	}
}

// hasExclusionUntil reports whether one of a host's exclusions is to end in some way.
func hasExclusionUntil(n *api.Node, ends api.Node_ExclusionEnds) bool {
	return slices.ContainsFunc(exclusionsOf(n), func(e *api.Exclusion) bool { return e.Ends == ends })
}

// hostsMeantBy returns the hosts of an order, and words for them. One that has left may still count in a rollout, so an order can name it.
func (reg *Registry) hostsMeantBy(change *api.ChangeNodeRequest) (hosts *roaring.Bitmap, subject string, err error) {
	names := []string{change.Name}
	if change.Hosts != nil {
		if err := checkOrdersSelector(change); err != nil {
			return nil, "", err
		}
		names = change.Hosts.Labels["name"].GetAnyOf()
	}
	var candidates []*api.Node
	for _, name := range names {
		switch n := reg.byName[name]; {
		case n == nil:
			return nil, "", rejection.NotFoundf("no node is called %s: `fleetwave hosts` lists them", name)
		case n.Role != api.Role_ROLE_HOST:
			return nil, "", rejection.Invalidf("%s is a %s, and only hosts are counted", n.Name, fleet.RoleName(n.Role))
		default:
			candidates = append(candidates, n)
		}
	}
	if len(names) == 0 {
		candidates = reg.MayMatch(change.Hosts)
	}
	hosts = roaring.New()
	for _, n := range candidates {
		Mark(hosts, n.Number, fleet.Selects(change.Hosts, n))
	}
	if change.Hosts == nil {
		return hosts, change.Name, nil
	} else if hosts.IsEmpty() {
		return nil, "", rejection.NotFoundf("no host has %s: `fleetwave hosts` lists them", fleet.DescribeSelector(change.Hosts))
	}
	return hosts, fmt.Sprintf("the hosts with %s (%d)", fleet.Clip(fleet.DescribeSelector(change.Hosts), 1000), hosts.GetCardinality()), nil
}

func checkOrdersSelector(change *api.ChangeNodeRequest) error {
	values := 0
	for _, v := range change.Hosts.Labels {
		values += len(v.GetAnyOf())
	}
	switch {
	case change.Name != "" || len(change.Hosts.Labels) == 0:
		return rejection.Invalidf("give either the name of a host, or a selector with at least one label")
	case values > maxSelectorValues:
		return rejection.Invalidf("an order may have up to %d names or values: select by a label, or give several orders", maxSelectorValues)
	}
	if err := fleet.CheckSelector("the selector", change.Hosts); err != nil {
		return rejection.Invalidf("%v", err)
	}
	return nil
}

func (reg Editor) changeHosts(hosts *roaring.Bitmap, change func(*api.Node)) {
	for number := range roaring.Values(hosts) {
		n := proto.CloneOf(reg.Host(number))
		if change(n); !proto.Equal(n, reg.Host(number)) {
			reg.putNode(n)
		}
	}
}

// reviewExclusions notes which excluded hosts have been away, and includes those that are back. A rollout that is running does not
// count those again, since each would hold it up for a whole bake.
func (reg Editor) reviewExclusions(review *api.ReviewExclusions) error {
	sets, err := fleet.DecodeHostSets(review.Away, review.Back)
	if err != nil {
		return rejection.Invalidf("%v", err)
	}
	away := roaring.And(sets[0], reg.ExcludedUntil(api.Node_EXCLUSION_ENDS_AFTER_ABSENCE))
	back := roaring.And(sets[1], reg.ExcludedUntil(api.Node_EXCLUSION_ENDS_ON_RETURN))
	reg.changeHosts(back, func(n *api.Node) {
		setExclusions(n, slices.DeleteFunc(exclusionsOf(n), func(e *api.Exclusion) bool { return e.Ends == api.Node_EXCLUSION_ENDS_ON_RETURN }))
	})
	reg.changeHosts(away, func(n *api.Node) {
		all := exclusionsOf(n)
		for i, e := range all {
			if e.Ends == api.Node_EXCLUSION_ENDS_AFTER_ABSENCE {
				all[i] = &api.Exclusion{By: e.By, Reason: e.Reason, Ends: api.Node_EXCLUSION_ENDS_ON_RETURN}
			}
		}
		setExclusions(n, all)
	})
	if back.AndNot(reg.excluded); !back.IsEmpty() {
		reg.services.ForgetEndedWaivers()
		reg.RecordRoutine(orders.ByTrain, "included hosts that are back (%d): %s", back.GetCardinality(), strings.Join(reg.HostNames(back), ", "))
	}
	return nil
}
