package members

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/schema"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// directory indexes the nodes.
type directory struct {
	byName   map[string]*api.Node
	byNumber []*api.Node // hosts; entry 0 is unused
	// serialsOf has, by key, fleet.KeySerial of each node with that key. Several names can enrol with one key.
	serialsOf map[string][]uint64
	// changes has every node in order of version, and also nodes that have since been replaced.
	changes []*api.Node

	excluded *roaring.Bitmap
	// excludedUntil has those of them whose exclusion ends by itself, by how it does.
	excludedUntil map[api.Node_ExclusionEnds]*roaring.Bitmap
	regions       []*Region
	labels        labelIndex
	// draining are under an order to drain.
	draining *roaring.Bitmap
}

// A Region is the hosts of one region that are not retired.
type Region struct {
	Name  string
	Hosts *roaring.Bitmap
	Racks []*Rack // by name
}

// A Rack is the hosts of one rack that are not retired.
type Rack struct {
	Name  string
	Hosts *roaring.Bitmap
}

func newDirectory(nodes []*api.Node) *directory {
	d := &directory{byName: map[string]*api.Node{}, byNumber: make([]*api.Node, 1), serialsOf: map[string][]uint64{}, excluded: roaring.New(), labels: newLabelIndex()}
	d.draining = roaring.New()
	d.excludedUntil = map[api.Node_ExclusionEnds]*roaring.Bitmap{
		api.Node_EXCLUSION_ENDS_AFTER_ABSENCE: roaring.New(), api.Node_EXCLUSION_ENDS_ON_RETURN: roaring.New(),
	}
	for _, n := range nodes {
		d.put(n)
	}
	return d
}

// clone is several times quicker than newDirectory, and a new leader waits for it.
func (d *directory) clone() *directory {
	regions := make([]*Region, len(d.regions))
	for i, region := range d.regions {
		regions[i] = &Region{Name: region.Name, Hosts: region.Hosts.Clone()}
		for _, rack := range region.Racks {
			regions[i].Racks = append(regions[i].Racks, &Rack{rack.Name, rack.Hosts.Clone()})
		}
	}
	excludedUntil := maps.Clone(d.excludedUntil)
	for ends, hosts := range excludedUntil {
		excludedUntil[ends] = hosts.Clone()
	}
	// Without the fields' names, this stops compiling if one is added.
	return &directory{maps.Clone(d.byName), slices.Clone(d.byNumber), maps.Clone(d.serialsOf), slices.Clone(d.changes), d.excluded.Clone(), excludedUntil, regions, d.labels.clone(),
		d.draining.Clone()}
}

// put adds or replaces a node, whose version must be the highest yet.
func (d *directory) put(n *api.Node) {
	old := d.byName[n.Name]
	d.byName[n.Name] = n
	if key := string(n.PublicKey); old == nil || string(old.PublicKey) != key {
		d.serialsOf[key] = append(slices.Clip(d.serialsOf[key]), fleet.KeySerial(n)) // A clone shares the list.
	}
	d.changes = append(d.changes, n)
	if len(d.changes) > 2*len(d.byName) {
		d.changes = d.Nodes()
	}
	if n.Role != api.Role_ROLE_HOST {
		return
	}

	for len(d.byNumber) <= int(n.Number) {
		d.byNumber = append(d.byNumber, nil)
	}
	d.byNumber[n.Number] = n
	Mark(d.excluded, n.Number, n.ExcludedBecause != "")
	Mark(d.draining, n.Number, n.Drain != nil && !n.Retired)
	for ends, hosts := range d.excludedUntil {
		Mark(hosts, n.Number, hasExclusionUntil(n, ends) && !n.Retired)
	}
	if old != nil {
		d.place(old, false)
	}
	d.place(n, !n.Retired)
	d.labels.add(n)
}

func (d *directory) place(host *api.Node, in bool) {
	i, ok := slices.BinarySearchFunc(d.regions, host.Region,
		func(r *Region, name string) int { return cmp.Compare(r.Name, name) })
	if !ok {
		d.regions = slices.Insert(d.regions, i, &Region{Name: host.Region, Hosts: roaring.New()})
	}
	region := d.regions[i]
	j, ok := slices.BinarySearchFunc(region.Racks, host.Rack,
		func(r *Rack, name string) int { return cmp.Compare(r.Name, name) })
	if !ok {
		region.Racks = slices.Insert(region.Racks, j, &Rack{Name: host.Rack, Hosts: roaring.New()})
	}
	Mark(region.Hosts, host.Number, in)
	Mark(region.Racks[j].Hosts, host.Number, in)
}

// Mark puts a host in a set, or takes it out.
func Mark(set *roaring.Bitmap, number uint32, in bool) {
	if in {
		set.Add(number)
	} else {
		set.Remove(number)
	}
}

// ExcludedUntil returns the excluded hosts whose exclusion is to end by itself in some way. The caller must not change the set.
func (d *directory) ExcludedUntil(ends api.Node_ExclusionEnds) *roaring.Bitmap {
	return d.excludedUntil[ends]
}

// Node returns the node of that name, or nil.
func (d *directory) Node(name string) *api.Node { return d.byName[name] }

// Host returns the host of that number, or nil.
func (d *directory) Host(number uint32) *api.Node {
	if int(number) >= len(d.byNumber) {
		return nil
	}
	return d.byNumber[number]
}

// Nodes returns every node, in order of version.
func (d *directory) Nodes() []*api.Node { return d.nodesSince(0) }

func (d *directory) nodesSince(version uint64) []*api.Node {
	var nodes []*api.Node
	first := sort.Search(len(d.changes), func(i int) bool { return d.changes[i].Version > version })
	for _, n := range d.changes[first:] {
		if d.byName[n.Name] == n {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// Regions returns the hosts by region and rack, in order of name.
func (d *directory) Regions() []*Region { return d.regions }

// AllHosts returns the hosts that are not retired.
func (d *directory) AllHosts() *roaring.Bitmap {
	all := roaring.New()
	for _, region := range d.regions {
		all.Or(region.Hosts)
	}
	return all
}

// HostsSince returns the hosts that have changed since a copy of the directory was made, in order of version.
func (reg *Registry) HostsSince(version uint64) []*api.Node {
	if version < reg.Data().JumpedTo {
		version = 0
	}
	return slices.DeleteFunc(reg.nodesSince(version), func(n *api.Node) bool { return n.Role != api.Role_ROLE_HOST })
}

// ForRelay returns a host's entry as it is sent to relays. A relay keeps the entry with the higher version. So one that has not
// changed since the serial jumped gets a version that is above all the lost ones.
func (reg *Registry) ForRelay(host *api.Node) *api.Node {
	if host.Version+1 >= reg.Data().JumpedTo {
		return host
	}
	host = proto.CloneOf(host)
	host.Version = reg.Data().JumpedTo - 1 // A relay that has got no further is sent the whole directory again when it reconnects.
	return host
}

// RegionsOf returns the regions that the hosts are in, in order of name.
func (d *directory) RegionsOf(hosts *roaring.Bitmap) (regions []string) {
	for _, region := range d.regions {
		if region.Hosts.Intersects(hosts) {
			regions = append(regions, region.Name)
		}
	}
	return regions
}

// HostNames returns the names of the hosts in a set.
func (d *directory) HostNames(hosts *roaring.Bitmap) (names []string) {
	for number := range roaring.Values(hosts) {
		if host := d.Host(number); host != nil {
			names = append(names, host.Name)
		}
	}
	return names
}

// HostsNamed returns the set of the hosts with these names.
func (d *directory) HostsNamed(names []string) *roaring.Bitmap {
	hosts := roaring.New()
	for _, name := range names {
		hosts.Add(d.byName[name].GetNumber())
	}
	return hosts
}

// HostCount is the size of AllHosts.
func (d *directory) HostCount() (hosts uint64) {
	for _, region := range d.regions {
		hosts += region.Hosts.GetCardinality()
	}
	return hosts
}

// Excluded returns the hosts that an operator has taken out of the count. The caller must not change the set.
func (d *directory) Excluded() *roaring.Bitmap { return d.excluded }

// FollowNodes takes up the nodes that a leader has changed, and any change to the fleet's other records.
func (reg Editor) FollowNodes(changed schema.Changed) {
	for _, n := range changed.Nodes {
		reg.put(n)
	}
	if slices.Contains(changed.Fleet, "member_list") || slices.Contains(changed.Fleet, "key_records") {
		reg.revoked = newRevocations(reg.Data())
	}
}

// Reindex makes the lookups into the fleet's own records anew, after any of those may have been changed.
func (reg Editor) Reindex() {
	reg.revoked = newRevocations(reg.Data())
}

// CopyNodesOf replaces the nodes by those of another registry, which shares nothing with this one that either may change.
func (reg Editor) CopyNodesOf(other *Registry) { reg.directory = other.directory.clone() }

// NodesSince returns the nodes that have changed since the state had this serial, in order of version.
func (reg *Registry) NodesSince(serial uint64) []*api.Node { return reg.nodesSince(serial) }

// OffRecord returns those of some hosts that a restore has forgotten. They stay in their stages until they are back, since their labels are not known.
func (reg *Registry) OffRecord(hosts *roaring.Bitmap) *roaring.Bitmap {
	return roaring.BitmapOf(slices.DeleteFunc(hosts.ToArray(), func(number uint32) bool { return reg.Host(number) != nil })...)
}
