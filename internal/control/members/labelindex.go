package members

import (
	"cmp"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
)

// This file finds a few hosts or racks among very many, without going through them all.

// maxSharedLabels bounds the sets of labels that are remembered for hosts to share. Where every host has its own, none is ever shared.
const maxSharedLabels = 1 << 16

type label struct{ key, value string }

type labelIndex struct {
	// everHad has the hosts that have, or once had, each label.
	everHad map[label]*roaring.Bitmap
	// shared has, by describeLabels, the map that hosts with those labels use. One for each would be a third of a host's memory.
	shared map[string]map[string]string
	last   map[string]string
}

func newLabelIndex() labelIndex {
	return labelIndex{everHad: map[label]*roaring.Bitmap{}, shared: map[string]map[string]string{}}
}

func (x *labelIndex) clone() labelIndex {
	clone := labelIndex{everHad: maps.Clone(x.everHad), shared: maps.Clone(x.shared)}
	for l, hosts := range clone.everHad {
		clone.everHad[l] = hosts.Clone()
	}
	return clone
}

func (x *labelIndex) add(host *api.Node) {
	if len(host.Labels) == 0 {
		return
	}
	if !maps.Equal(x.last, host.Labels) {
		text := describeLabels(host.Labels)
		if x.last = x.shared[text]; !maps.Equal(x.last, host.Labels) {
			x.last = host.Labels
		}
		if len(x.shared) < maxSharedLabels {
			x.shared[text] = x.last
		}
	}
	host.Labels = x.last
	for key, value := range host.Labels {
		l := label{key, value}
		if x.everHad[l] == nil {
			x.everHad[l] = roaring.New()
		}
		x.everHad[l].Add(host.Number)
	}
}

// MayMatch returns the hosts that a selector matches and that are not retired, and perhaps others.
func (d *directory) MayMatch(selector *api.Selector) []*api.Node {
	hosts := roaring.New()
	for _, region := range d.regions {
		if wanted := selector.GetLabels()["region"].GetAnyOf(); len(wanted) > 0 && !slices.Contains(wanted, region.Name) {
			continue
		}
		inRegion := region.Hosts
		for key, values := range selector.GetLabels() {
			if needsLabel := len(values.GetAnyOf()) > 0 && !slices.Contains(values.AnyOf, ""); needsLabel {
				inRegion = roaring.And(inRegion, d.withAnyOf(region, key, values.AnyOf))
			}
		}
		hosts.Or(inRegion)
	}
	nodes := make([]*api.Node, 0, hosts.GetCardinality())
	for number := range roaring.Values(hosts) {
		nodes = append(nodes, d.byNumber[number])
	}
	return nodes
}

// withAnyOf returns at least those of a region's hosts that have one of these values.
func (d *directory) withAnyOf(region *Region, key string, values []string) *roaring.Bitmap {
	if key == "region" {
		return region.Hosts
	}
	hosts := roaring.New()
	for _, value := range values {
		switch key {
		case "name":
			hosts.Add(d.byName[value].GetNumber())
		case "rack":
			if i, found := region.findRack(value); found {
				hosts.Or(region.Racks[i].Hosts)
			}
		default:
			hosts.Or(cmp.Or(d.labels.everHad[label{key, value}], roaring.New()))
		}
	}
	return hosts
}

func (r *Region) findRack(name string) (place int, found bool) {
	return slices.BinarySearchFunc(r.Racks, name, func(r *Rack, name string) int { return cmp.Compare(r.Name, name) })
}

// RacksWith returns the places in region.Racks of those that have any of these hosts, in order.
func (d *directory) RacksWith(region *Region, hosts *roaring.Bitmap) (places []int) {
	if hosts = roaring.And(region.Hosts, hosts); hosts.GetCardinality() < uint64(len(region.Racks)) {
		for !hosts.IsEmpty() {
			place, _ := region.findRack(d.byNumber[hosts.Minimum()].Rack)
			places = append(places, place)
			hosts.AndNot(region.Racks[place].Hosts)
		}
		slices.Sort(places)
		return places
	}
	for place, rack := range region.Racks {
		if rack.Hosts.Intersects(hosts) {
			places = append(places, place)
		}
	}
	return places
}

// NewestNodeVersion is the highest version of any node.
func (d *directory) NewestNodeVersion() uint64 {
	if len(d.changes) == 0 {
		return 0
	}
	return d.changes[len(d.changes)-1].Version
}
