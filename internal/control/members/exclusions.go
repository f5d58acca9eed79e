package members

import (
	"fmt"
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

// changeCount excludes or includes the hosts that an order names or selects.
func (reg Editor) changeCount(by string, change *api.ChangeNodeRequest) error {
	hosts, subject, err := reg.hostsMeantBy(change)
	if err != nil {
		return err
	}
	if change.Action == api.ChangeNodeRequest_ACTION_INCLUDE {
		if excluded := hosts.AndCardinality(reg.excluded); change.Hosts != nil && excluded < hosts.GetCardinality() {
			subject += fmt.Sprintf(", of which %d had been excluded", excluded)
		}
		reg.setExclusion(hosts, "", api.Node_EXCLUSION_ENDS_UNSPECIFIED)
		reg.services.Recount(hosts)
		reg.Record(by, "included %s%s", subject, fleet.Suffix(": ", change.Reason))
		return nil
	}
	if change.Reason == "" {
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
		// A mistaken selector must not let rollouts succeed on a few hosts.
		if services := reg.services.LosingMostTo(hosts); len(services) > 0 && !change.Confirmed {
			return rejection.Conflictf("%s %s, whose rollouts would then succeed on the rest alone", fleet.TakesMostHosts, fleet.FirstNames(services))
		}
		if reason = fleet.Clip(reason, maxSharedReasonBytes); !change.UntilIncluded {
			hosts.AndNot(reg.excluded) // A host that is out for repairs must not return with its rack.
		}
	}
	reg.setExclusion(hosts, reason, ends)
	reg.services.Uncount(hosts)
	reg.Record(by, "excluded %s: %s", subject, change.Reason)
	return nil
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

// setExclusion includes the hosts if the reason is empty.
func (reg Editor) setExclusion(hosts *roaring.Bitmap, reason string, ends api.Node_ExclusionEnds) {
	reg.changeHosts(hosts, func(n *api.Node) { n.ExcludedBecause, n.ExclusionEnds = reason, ends })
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
	reg.changeHosts(away, func(n *api.Node) { n.ExclusionEnds = api.Node_EXCLUSION_ENDS_ON_RETURN })
	if reg.setExclusion(back, "", api.Node_EXCLUSION_ENDS_UNSPECIFIED); !back.IsEmpty() {
		reg.RecordRoutine(orders.ByTrain, "included hosts that are back (%d): %s", back.GetCardinality(), strings.Join(reg.HostNames(back), ", "))
	}
	return nil
}
