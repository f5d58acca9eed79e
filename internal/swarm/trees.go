package swarm

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// A tree carries one lane to the members of a group, and on to some children outside it.
type tree struct {
	root    int
	parents []int // of each member but the root
	feeders []int // of each child outside
}

// growTrees makes a tree for each lane, so that no member feeds more children, in all the trees together, than there are
// lanes. It then sends no more than it receives, and a link that is as fast both ways is never the bottleneck.
//
// Members are used up one after another, so each is a branch in one or two trees and a leaf in the rest, and the trees
// are shallow. If the group has more to feed than that allows, the excess is dealt evenly.
func growTrees(members int, outside [lanes]int) (trees [lanes]tree) {
	fed, allowance, next, total := make([]int, members), lanes, 0, 0
	feeder := func() int {
		if total == members*allowance {
			allowance++
		}
		for fed[next] >= allowance {
			next = (next + 1) % members
		}
		return next
	}
	for lane := range trees {
		order, placed := []int{feeder()}, make([]bool, members)
		placed[order[0]] = true
		feeds := make([]int, members-1+outside[lane])
		for i := range feeds {
			feeds[i] = feeder()
			fed[next], total = fed[next]+1, total+1
			if !placed[next] {
				order, placed[next] = append(order, next), true
			}
		}
		if len(feeds) <= lanes/2 {
			next = (next + 1) % members // So that one failure does not take the roots of all the small trees.
		}

		// The branches hang highest, then the children outside, which have further to go than the leaves.
		t := tree{root: order[0], parents: make([]int, members)}
		for _, branch := range order[1:] {
			t.parents[branch], feeds = feeds[0], feeds[1:]
		}
		t.feeders, feeds = feeds[:outside[lane]], feeds[outside[lane]:]
		for leaf := range members {
			if !placed[leaf] {
				t.parents[leaf], feeds = feeds[0], feeds[1:]
			}
		}
		trees[lane] = t
	}
	return trees
}

// A group is a host, a rack or a region, as the trees one level up see it.
type group interface {
	// plant grows the group's own trees, given how many children outside it each lane must feed. It returns the host
	// through which each lane enters, and the hosts that feed those children.
	plant(outside [lanes]int) (entries [lanes]*place, feeders [lanes][]*place)
}

// plantAmong grows trees over the members, then within each, and joins the two.
func plantAmong[G group](members []G, outside [lanes]int) (entries [lanes]*place, feeders [lanes][]*place) {
	trees := growTrees(len(members), outside)
	children := make([][lanes]int, len(members))
	for lane, t := range trees {
		for _, parent := range slices.Concat(t.feeders, t.parents[:t.root], t.parents[t.root+1:]) {
			children[parent][lane]++
		}
	}
	ins, outs := make([][lanes]*place, len(members)), make([][lanes][]*place, len(members))
	for i, m := range members {
		ins[i], outs[i] = m.plant(children[i])
	}
	for lane, t := range trees {
		take := func(member int) (feeder *place) {
			feeder, outs[member][lane] = outs[member][lane][0], outs[member][lane][1:]
			return feeder
		}
		entries[lane] = ins[t.root][lane]
		for _, member := range t.feeders {
			feeders[lane] = append(feeders[lane], take(member))
		}
		for member, parent := range t.parents {
			if member != t.root {
				child, feeder := ins[member][lane], take(parent)
				child.parents[lane] = feeder.node.Name
				link(child, feeder)
			}
		}
	}
	return entries, feeders
}

func (p *place) plant(outside [lanes]int) (entries [lanes]*place, feeders [lanes][]*place) {
	for lane, children := range outside {
		entries[lane], feeders[lane] = p, slices.Repeat([]*place{p}, children)
	}
	return entries, feeders
}

func (k *rack) plant(outside [lanes]int) (entries [lanes]*place, feeders [lanes][]*place) {
	k.doors, feeders = plantAmong(k.hosts, outside)
	return k.doors, feeders
}

func (r *region) plant(outside [lanes]int) (entries [lanes]*place, feeders [lanes][]*place) {
	r.gateways, feeders = plantAmong(r.racks, outside)
	return r.gateways, feeders
}

// plant grows the whole fleet's trees. A region with a store is fed by it. Each lane leaves the store that has the build
// once more, for one of the other regions, which pass it on to each other and to the other stores.
func plant(regions []*region, stores []*api.Node) {
	var storeless []*region
	for _, r := range regions {
		local := slices.DeleteFunc(slices.Clone(stores), func(s *api.Node) bool { return s.Region != r.name })
		if len(local) == 0 {
			storeless = append(storeless, r)
			continue
		}
		gateways, _ := r.plant([lanes]int{})
		for lane, g := range gateways {
			g.parents[lane] = local[lane%len(local)].Name
		}
	}
	if len(storeless) == 0 {
		return
	}
	_, feeders := plantAmong(storeless, [lanes]int(slices.Repeat([]int{max(len(stores)-1, 0)}, lanes)))
	for lane := range feeders {
		for _, p := range feeders[lane] {
			p.storeLanes |= 1 << lane
			p.neighbours = append(p.neighbours, stores...)
		}
	}
}
