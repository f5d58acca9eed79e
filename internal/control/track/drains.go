package track

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host that is under an order to drain goes on as before until its turn. From then on it is assigned nothing and is out of the count,
// whatever its stage, pin or group of canaries. It keeps its builds and its data.

// noHosts spares the services that have no drains some allocations at every step.
var noHosts = roaring.New()

// ToDrain returns the members that are under an order to drain, whether or not they have had their turn. Agents are never drained.
// The caller must not change the set.
func (tr *Track) ToDrain() *roaring.Bitmap {
	if tr.registry.OrderedToDrain().IsEmpty() || tr.Name() == fleet.AgentService || tr.Deleted {
		return noHosts
	}
	return roaring.And(tr.registry.OrderedToDrain(), tr.Members())
}

// Drained returns the members that have had their turn to drain. The caller must not change the set.
func (tr *Track) Drained() *roaring.Bitmap {
	if tr.Main().DrainedHosts == nil {
		return noHosts
	}
	return roaring.And(fleet.Hosts(tr.Main().DrainedHosts), tr.Members())
}

// IsMostlyDrainedWith reports whether an order to drain some hosts would stop more of the members than before, and over half. Canaries
// are left out of account.
func (tr *Track) IsMostlyDrainedWith(hosts *roaring.Bitmap) bool {
	if tr.Name() == fleet.AgentService || tr.Deleted || !tr.Members().Intersects(hosts) {
		return false
	}
	all := roaring.AndNot(tr.Members(), tr.outOfCountAsCanaries())
	before := roaring.And(all, tr.ToDrain())
	after := fleet.Count(roaring.Or(before, roaring.And(all, hosts)))
	return after > fleet.Count(before) && 2*after > fleet.Count(all)
}

// drainAssignments has drained hosts keep the builds that they will need afterwards. Only a pin's is not among those of every member.
func (tr *Track) drainAssignments() (assignments []*api.Assignment) {
	if tr.DrainedHosts == nil {
		return nil
	}
	for _, pin := range tr.Pins {
		if pinned := roaring.And(fleet.Hosts(pin.Hosts), fleet.Hosts(tr.DrainedHosts)); pin.Release != nil && !pinned.IsEmpty() {
			assignments = append(assignments, &api.Assignment{
				Hosts: fleet.EncodeHosts(pinned), Group: fleet.DrainedGroup,
				Stage: []*api.Stage{{Build: pin.Release.Build, SizeBytes: pin.Release.SizeBytes, ForGroup: true}},
			})
		}
	}
	return append(assignments, &api.Assignment{Hosts: tr.DrainedHosts, Group: fleet.DrainedGroup})
}

// DrainNewcomers is given hosts that have just become members. Those under an order to drain have no program to lose, so they need no
// turn, and must start nothing. It reports whether there are any.
func (tr Editor) DrainNewcomers(hosts *roaring.Bitmap) bool {
	hosts = roaring.AndNot(roaring.And(hosts, tr.ToDrain()), tr.Drained())
	if !hosts.IsEmpty() {
		tr.changeDrained(hosts, roaring.New())
	}
	return !hosts.IsEmpty()
}

// changeDrained gives some hosts their turn to drain, and has others run their programs again.
func (tr Editor) changeDrained(drain, undrain *roaring.Bitmap) {
	// An operator may have ended a drain since the leader chose the host.
	if drain = roaring.And(drain, tr.ToDrain()); !drain.IsEmpty() {
		tr.registry.RecordRoutine(orders.ByTrain, "drained %s on %s", tr.Name(), fleet.FirstNames(tr.registry.HostNames(drain)))
	}
	if needed := roaring.And(undrain, tr.ToDrain()); !needed.IsEmpty() {
		tr.registry.RecordRoutine(orders.ByTrain, "put off the drain of %s on %s, to keep enough healthy replicas",
			tr.Name(), fleet.FirstNames(tr.registry.HostNames(needed)))
	}
	tr.DrainedHosts = fleet.EncodeIfAny(roaring.AndNot(roaring.Or(fleet.Hosts(tr.DrainedHosts), drain), undrain))
	tr.Uncount(drain)
	if r := tr.Running(); r != nil && !InLastWave(r) { // In the last wave, each would hold the rollout up for a whole bake.
		tr.Recount(undrain)
	}
}
