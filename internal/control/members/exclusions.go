package members

import (
	"fmt"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// maxSharedReasonBytes limits the copy of an order's reason that each of several hosts keeps. The audit record has all of it.
const maxSharedReasonBytes = 100

// maxSelectorValues bounds the work of an order, which compares each of its values with each host.
const maxSelectorValues = 1000

// ExcludedUntilBack returns the hosts whose exclusion is to end by itself. The caller must not change the set.
func (d *directory) ExcludedUntilBack() *roaring.Bitmap { return d.awaited }

// changeCount excludes or includes the hosts that an order names or selects.
func (m Editor) changeCount(by string, change *api.ChangeNodeRequest) error {
	excludes := change.Action == api.ChangeNodeRequest_ACTION_EXCLUDE
	hosts, err := m.hostsMeantBy(change)
	switch {
	case err != nil:
		return err
	case excludes && strings.TrimSpace(change.Reason) == "":
		return rejection.Invalid.Errorf("taking a host out of the count needs a reason")
	case excludes && change.Hosts != nil && roaring.AndNot(m.AllHosts(), hosts).IsEmpty():
		return rejection.Invalid.Errorf("%s matches every host of the fleet, and no rollout could succeed without any", fleet.DescribeSelector(change.Hosts))
	}

	subject, reason := describeSubject(change, hosts), change.Reason
	if change.Hosts != nil {
		reason = fleet.Clip(reason, maxSharedReasonBytes)
	}
	if !excludes {
		m.setExclusion(hosts, "", false)
		m.services.HostsIncluded(hosts)
		m.audit.Record(by, "included %s%s", subject, fleet.Suffix(": ", change.Reason))
		return nil
	}
	if change.UntilBack {
		hosts.AndNot(roaring.AndNot(m.excluded, m.awaited)) // A host that is out for repairs must not return with its rack.
		subject += " until back"
	}
	m.setExclusion(hosts, reason, change.UntilBack)
	m.services.HostsUncounted(hosts)
	m.audit.Record(by, "excluded %s: %s", subject, change.Reason)
	return nil
}

// describeSubject names the hosts of an order, for the audit record.
func describeSubject(change *api.ChangeNodeRequest, hosts *roaring.Bitmap) string {
	if change.Hosts == nil {
		return change.Name
	}
	return fmt.Sprintf("the hosts with %s (%d)", fleet.Clip(fleet.DescribeSelector(change.Hosts), 1000), hosts.GetCardinality())
}

// hostsMeantBy returns the hosts of an order. A host that has left may still count in a rollout, so an order can name it.
func (m Editor) hostsMeantBy(change *api.ChangeNodeRequest) (*roaring.Bitmap, error) {
	names := change.Hosts.GetLabels()["name"].GetAnyOf()
	if change.Hosts == nil {
		names = []string{change.Name}
	} else if change.Name != "" || len(change.Hosts.Labels) == 0 {
		return nil, rejection.Invalid.Errorf("give either the name of a host, or a selector with at least one label")
	}
	values := 0
	for _, v := range change.Hosts.GetLabels() {
		values += len(v.GetAnyOf()) + len(v.GetNoneOf())
	}
	if values > maxSelectorValues {
		return nil, rejection.Invalid.Errorf("an order may have up to %d names or values: select by a label, or give several orders", maxSelectorValues)
	}
	among := roaring.New()
	for _, name := range names {
		n := m.byName[name]
		if n == nil {
			return nil, rejection.NotFound.Errorf("no node is called %s: `fleetwave hosts` lists them", name)
		} else if n.Role != api.Role_ROLE_HOST {
			return nil, rejection.Invalid.Errorf("%s is a %s, and only hosts are counted or drained", n.Name, fleet.RoleName(n.Role))
		}
		among.Add(n.Number)
	}
	if len(names) == 0 {
		among = m.AllHosts()
	}
	hosts := roaring.New()
	for number := range roaring.Values(among) {
		Mark(hosts, number, fleet.Selects(change.Hosts, m.Host(number)))
	}
	if hosts.IsEmpty() {
		return nil, rejection.NotFound.Errorf("no host has %s: `fleetwave hosts` lists them", fleet.DescribeSelector(change.Hosts))
	}
	return hosts, nil
}

// setExclusion includes the hosts if the reason is empty.
func (m Editor) setExclusion(hosts *roaring.Bitmap, reason string, untilBack bool) {
	for number := range roaring.Values(hosts) {
		if n := m.Host(number); n.ExcludedBecause != reason || n.ExcludedUntilBack != untilBack {
			n = proto.CloneOf(n)
			n.ExcludedBecause, n.ExcludedUntilBack = reason, untilBack
			m.putNode(n)
		}
	}
}

// IncludeReturned ends the exclusion of those of the hosts that were excluded until they are back.
func (m Editor) IncludeReturned(by string, encoded []byte) error {
	hosts, err := fleet.DecodeHosts(encoded)
	if err != nil {
		return rejection.Invalid.Errorf("%v", err)
	}
	if hosts.And(m.awaited); !hosts.IsEmpty() {
		m.setExclusion(hosts, "", false)
		m.services.HostsReturned(hosts)
		m.audit.RecordRoutine(by, "included hosts that are back (%d): %s", hosts.GetCardinality(), strings.Join(m.HostNames(hosts), ", "))
	}
	return nil
}
