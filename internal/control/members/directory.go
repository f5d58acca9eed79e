package members

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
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

	// awaited are those of the excluded hosts that count again once they are back.
	excluded, awaited *roaring.Bitmap
	draining          *roaring.Bitmap
	regions           []*Region
	processors        []Processor // by name
	labels            labelIndex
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
	d := &directory{
		byName: make(map[string]*api.Node, len(nodes)), byNumber: make([]*api.Node, 1), serialsOf: make(map[string][]uint64, len(nodes)),
		excluded: roaring.New(), awaited: roaring.New(), draining: roaring.New(), labels: newLabelIndex(),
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
	processors := make([]Processor, len(d.processors))
	for i, p := range d.processors {
		processors[i] = Processor{p.Name, p.Hosts.Clone()}
	}
	// Without the fields' names, this stops compiling if one is added.
	return &directory{
		maps.Clone(d.byName), slices.Clone(d.byNumber), maps.Clone(d.serialsOf), slices.Clone(d.changes),
		d.excluded.Clone(), d.awaited.Clone(), d.draining.Clone(), regions, processors, d.labels.clone(),
	}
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
	Mark(d.awaited, n.Number, n.ExcludedUntilBack && !n.Retired)
	Mark(d.draining, n.Number, n.Drain != nil && !n.Retired)
	if old != nil {
		d.place(old, false)
	}
	n.Region, n.Rack = d.place(n, !n.Retired)
	d.labels.add(n)
}

// place returns the directory's own copies of the names, which the hosts of a rack can share.
func (d *directory) place(host *api.Node, in bool) (regionName, rackName string) {
	i, ok := slices.BinarySearchFunc(d.regions, host.Region,
		func(r *Region, name string) int { return cmp.Compare(r.Name, name) })
	if !ok {
		d.regions = slices.Insert(d.regions, i, &Region{Name: host.Region, Hosts: roaring.New()})
	}
	region := d.regions[i]
	j, ok := region.findRack(host.Rack)
	if !ok {
		region.Racks = slices.Insert(region.Racks, j, &Rack{Name: host.Rack, Hosts: roaring.New()})
	}
	Mark(region.Hosts, host.Number, in)
	Mark(region.Racks[j].Hosts, host.Number, in)
	d.noteProcessor(host, in)
	return region.Name, region.Racks[j].Name
}

// Mark adds a host to a set, or removes it.
func Mark(set *roaring.Bitmap, number uint32, in bool) {
	if in {
		set.Add(number)
	} else {
		set.Remove(number)
	}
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
func (d *directory) Nodes() []*api.Node { return d.NodesSince(0) }

// DirectoryVersion is the version of the node that has changed last.
func (d *directory) DirectoryVersion() uint64 {
	if len(d.changes) == 0 {
		return 0
	}
	return d.changes[len(d.changes)-1].Version
}

// NodesSince returns the nodes that have changed since the state had this serial, in order of version.
func (d *directory) NodesSince(version uint64) []*api.Node {
	var nodes []*api.Node
	first := sort.Search(len(d.changes), func(i int) bool { return d.changes[i].Version > version })
	for _, n := range d.changes[first:] {
		if d.byName[n.Name] == n {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// Share has a fork use the original's copy of each node that has changed since a serial, and that both have in the same version.
// It returns those nodes.
func Share(fork, original *Registry, since uint64) (shared []*api.Node) {
	for i, own := range slices.Backward(fork.changes) {
		if own.Version <= since {
			break
		}
		n := original.Node(own.Name)
		if fork.Node(own.Name) != own || n.GetVersion() != own.Version {
			continue
		}
		fork.changes[i], fork.byName[n.Name], shared = n, n, append(shared, n)
		if fork.Host(n.Number) == own {
			fork.byNumber[n.Number] = n
		}
	}
	return shared
}

// Regions returns the hosts by region and rack, in order of name.
func (d *directory) Regions() []*Region { return d.regions }

// Excluded returns the hosts that an operator has taken out of the count. The caller must not change the set.
func (d *directory) Excluded() *roaring.Bitmap { return d.excluded }

// AllHosts returns the hosts that are not retired.
func (d *directory) AllHosts() *roaring.Bitmap {
	all := roaring.New()
	for _, region := range d.regions {
		all.Or(region.Hosts)
	}
	return all
}

// HostCount is the size of AllHosts.
func (d *directory) HostCount() (hosts uint64) {
	for _, region := range d.regions {
		hosts += region.Hosts.GetCardinality()
	}
	return hosts
}

// HostsSince returns the hosts that have changed since a copy of the directory was made, in order of version.
func (m *Registry) HostsSince(version uint64) []*api.Node {
	if version < m.data.JumpedTo {
		version = 0
	}
	return slices.DeleteFunc(m.NodesSince(version), func(n *api.Node) bool { return n.Role != api.Role_ROLE_HOST })
}

// ForRelay returns a host's entry as it is sent to relays. A relay keeps the entry with the higher version. So one that has not
// changed since the serial jumped gets a version that is above all the lost ones.
func (m *Registry) ForRelay(host *api.Node) *api.Node {
	if host.Version+1 >= m.data.JumpedTo {
		return host
	}
	host = proto.CloneOf(host)
	host.Version = m.data.JumpedTo - 1 // A relay that has got no further is sent the whole directory again when it reconnects.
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
