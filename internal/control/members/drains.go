package members

import (
	"fmt"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const longestTimedDrain = 365 * 24 * time.Hour

// OrderedToDrain returns the hosts whose programs an operator wants stopped. The caller must not change the set.
func (d *directory) OrderedToDrain() *roaring.Bitmap { return d.draining }

// changeDrain begins or ends the drain of the hosts that an order names or selects. A second order to drain a host replaces the first.
func (m Editor) changeDrain(by string, change *api.ChangeNodeRequest) error {
	hosts, err := m.hostsMeantBy(change)
	if err != nil {
		return err
	}
	subject := describeSubject(change, hosts)
	if change.Action == api.ChangeNodeRequest_ACTION_UNDRAIN {
		m.setDrain(hosts, nil)
		m.audit.Record(by, "ended the drain of %s%s", subject, fleet.Suffix(": ", change.Reason))
		return nil
	}

	switch all := m.AllHosts(); {
	case strings.TrimSpace(change.Reason) == "":
		return rejection.Invalid.Errorf("draining a host needs a reason")
	case change.ForMs < 0 || change.ForMs > longestTimedDrain.Milliseconds():
		return rejection.Invalid.Errorf("a drain that ends by itself may last for up to %v", longestTimedDrain)
	case !hosts.Intersects(all):
		return rejection.Invalid.Errorf("%s has left the fleet", subject)
	case change.Hosts != nil && roaring.AndNot(all, hosts).IsEmpty():
		return rejection.Invalid.Errorf("%s matches every host of the fleet, so nothing would be left serving", fleet.DescribeSelector(change.Hosts))
	}
	drain := &api.Drain{By: by, Reason: fleet.Line(change.Reason, maxSharedReasonBytes)}
	if now := m.data.Now; change.ForMs > 0 {
		drain.Until = &api.Stamp{FleetMs: now.FleetMs + change.ForMs, WallUnixMs: now.WallUnixMs + change.ForMs}
		subject += fmt.Sprint(" for ", fleet.Millis(change.ForMs))
	}
	m.setDrain(hosts, drain)
	m.audit.Record(by, "ordered the drain of %s: %s", subject, change.Reason)
	return nil
}

// setDrain ends the hosts' drains if it is given none.
func (m Editor) setDrain(hosts *roaring.Bitmap, drain *api.Drain) {
	for number := range roaring.Values(hosts) {
		if n := m.Host(number); n.Drain != drain {
			n = proto.CloneOf(n)
			n.Drain = drain
			m.putNode(n)
		}
	}
	if drain == nil {
		m.services.HostsUndrained(hosts)
	}
}

// ExpiredDrains returns the hosts whose drains are over at a fleet time.
func (d *directory) ExpiredDrains(nowMs int64) *roaring.Bitmap {
	expired := roaring.New()
	for number := range roaring.Values(d.draining) {
		if until := d.Host(number).Drain.Until; until != nil && nowMs >= until.FleetMs {
			expired.Add(number)
		}
	}
	return expired
}

// EndDrains ends the drains of those of some hosts whose time is still up. An operator may just have prolonged one.
func (m Editor) EndDrains(by string, encoded []byte) error {
	hosts, err := fleet.DecodeHosts(encoded)
	if err != nil {
		return rejection.Invalid.Errorf("%v", err)
	}
	if hosts.And(m.ExpiredDrains(m.data.Now.FleetMs)); !hosts.IsEmpty() {
		m.setDrain(hosts, nil)
		m.audit.Record(by, "ended the drains whose time was up (%d): %s", hosts.GetCardinality(), strings.Join(m.HostNames(hosts), ", "))
	}
	return nil
}
