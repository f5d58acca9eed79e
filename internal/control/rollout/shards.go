package rollout

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file works out which hosts may go down now, under the bounds of rollout.max_unavailable. Every kind of turn is given from a turnBudget.

// A shard is the fleet's hosts that have one value of a label. Those that lack the label form one with no name, which keeps no replica.
type shard struct {
	name   string
	number int // from 0, among those of its label
	hosts  []uint32
}

// A denseSet has a bit for each host. To count small shards in it is several times quicker than to intersect bitmaps.
type denseSet []uint64

func (s *shard) countIn(set denseSet) (n int) {
	for _, host := range s.hosts {
		if word := int(host / 64); word < len(set) {
			n += int(set[word] >> (host % 64) & 1)
		}
	}
	return n
}

// A shardIndex has the shards of one label, as of a version of the directory. All services share it.
type shardIndex struct {
	version uint64
	byName  map[string]*shard
	ofHost  []*shard
}

func (t *term) shardsBy(label string) *shardIndex {
	index := t.shards[label]
	if index == nil {
		index = &shardIndex{byName: map[string]*shard{}}
		t.shards[label] = index
	}
	for _, n := range t.state.NodesSince(index.version) {
		if index.version = n.Version; n.Role == api.Role_ROLE_HOST {
			index.put(n.Number, fleet.ShardOf(n, label))
		}
	}
	return index
}

func (index *shardIndex) put(host uint32, name string) {
	for len(index.ofHost) <= int(host) {
		index.ofHost = append(index.ofHost, nil)
	}
	if index.byName[name] == nil {
		index.byName[name] = &shard{name: name, number: len(index.byName)}
	}
	old, next := index.ofHost[host], index.byName[name]
	if old == next {
		return
	} else if old != nil {
		old.hosts = slices.DeleteFunc(old.hosts, func(other uint32) bool { return other == host })
	}
	index.ofHost[host], next.hosts = next, append(next.hosts, host)
}

// A turnBudget is what the bounds leave of one service's turns. It looks only at the shards of the hosts that it is asked about.
type turnBudget struct {
	*replicas
	// whole is the hosts of which a bound may be a share. unavailable are those that use up the bounds which keep no replica.
	whole, unavailable *roaring.Bitmap
	places             int
	labels             []*labelBudget
	// taken are the hosts for which a turn has been set aside.
	taken *roaring.Bitmap
	// dense is nil until a shard has been looked at.
	dense *denseSets
}

type denseSets struct{ whole, unavailable, members, steady, switching, unstarted denseSet }

type labelBudget struct {
	fleet.LabelBound
	index  *shardIndex
	shards []*shardBudget // by number
}

type shardBudget struct {
	name              string
	keep              int
	places            int // how many more replicas may begin to switch
	steady, switching int
}

// budget returns the turns that some bounds leave. The hosts that are switching need not be among the unavailable ones.
func (r *replicas) budget(total *api.Amount, bounds []fleet.LabelBound, whole, unavailable *roaring.Bitmap) *turnBudget {
	b := &turnBudget{replicas: r, whole: whole, unavailable: roaring.Or(unavailable, roaring.And(r.switching.hosts, r.reports.Present()))}
	b.places, b.taken = fleet.MaySwitch(total, count(whole))-count(b.unavailable), roaring.New()
	for _, bound := range bounds {
		b.labels = append(b.labels, &labelBudget{LabelBound: bound, index: r.shardsBy(bound.Label)})
	}
	return b
}

// floors returns a budget that bounds nothing but how many replicas stay healthy.
func (r *replicas) floors(bounds []fleet.LabelBound) *turnBudget {
	bounds = slices.DeleteFunc(slices.Clone(bounds), func(b fleet.LabelBound) bool { return b.Keep == 0 })
	for i := range bounds {
		bounds[i].Most = nil
	}
	return r.budget(nil, bounds, r.members, roaring.New())
}

func (b *turnBudget) shardOf(host uint32, label *labelBudget) *shardBudget {
	if label.shards == nil {
		label.shards = make([]*shardBudget, len(label.index.byName))
	}
	s := label.index.ofHost[host]
	if label.shards[s.number] == nil {
		label.shards[s.number] = b.tally(s, label.LabelBound)
	}
	return label.shards[s.number]
}

func (b *turnBudget) tally(s *shard, bound fleet.LabelBound) *shardBudget {
	if b.dense == nil {
		b.dense = &denseSets{
			whole: b.whole.ToDense(), unavailable: b.unavailable.ToDense(), members: b.members.ToDense(),
			steady: b.reliable.ToDense(), switching: b.switching.hosts.ToDense(), unstarted: b.unstarted.ToDense(),
		}
	}
	budget, members := &shardBudget{name: s.name, places: fleet.MaySwitch(bound.Most, s.countIn(b.dense.whole))}, s.countIn(b.dense.members)
	if keepsNone := bound.Keep == 0 || s.name == "" || members == 0; keepsNone {
		budget.places -= s.countIn(b.dense.unavailable)
		return budget
	}
	budget.keep, budget.steady, budget.switching = bound.Keep, s.countIn(b.dense.steady), s.countIn(b.dense.switching)
	budget.places -= budget.switching
	if unstarted := s.countIn(b.dense.unstarted); unstarted > 0 { // An early stage must not wait for replicas that only its success can start.
		budget.keep = max(0, min(budget.keep, members-unstarted-1))
	}
	return budget
}

// spareWithout is how many more steady replicas than it must keep a shard would have without a host.
func (b *turnBudget) spareWithout(host uint32, s *shardBudget) int {
	switch {
	case s.keep == 0:
		return 0
	case b.reliable.Contains(host):
		return s.steady - 1 - s.keep
	}
	return s.steady - s.keep
}

// canSpare reports whether each of a host's shards keeps enough replicas if the host goes down now.
func (b *turnBudget) canSpare(host uint32) bool {
	return !slices.ContainsFunc(b.labels, func(label *labelBudget) bool { return b.spareWithout(host, b.shardOf(host, label)) < 0 })
}

// neededBy returns a shard that cannot spare a host even once its other replicas have had their turns, or is empty.
func (b *turnBudget) neededBy(host uint32) string {
	for _, label := range b.labels {
		if s := b.shardOf(host, label); b.spareWithout(host, s)+s.switching < 0 {
			return s.name
		}
	}
	return ""
}

// needed returns those of some hosts that a shard needs.
func (b *turnBudget) needed(hosts *roaring.Bitmap) *roaring.Bitmap {
	if !slices.ContainsFunc(b.labels, func(label *labelBudget) bool { return label.Keep > 0 }) {
		return roaring.New()
	}
	return filter(hosts, func(host uint32) bool { return b.neededBy(host) != "" })
}

// take sets a turn aside for a host, if there is one for it.
func (b *turnBudget) take(host uint32) bool {
	full := func(label *labelBudget) bool { return b.shardOf(host, label).places <= 0 }
	if b.places <= 0 || slices.ContainsFunc(b.labels, full) || !b.canSpare(host) {
		return false
	}
	b.places--
	b.taken.Add(host)
	for _, label := range b.labels {
		s := b.shardOf(host, label)
		s.places--
		s.switching++
		if b.reliable.Contains(host) {
			s.steady--
		}
	}
	return true
}

// choose gives turns to as many of the candidates as it can. It goes round the regions and, within each, round the racks.
func (b *turnBudget) choose(candidates *roaring.Bitmap) *roaring.Bitmap {
	if b.places <= 0 || candidates.IsEmpty() {
		return roaring.New()
	}
	var regions [][]uint32
	for _, region := range b.state.Regions() {
		var racks [][]uint32
		for _, rack := range region.Racks {
			if rack.Hosts.Intersects(candidates) {
				racks = append(racks, roaring.And(rack.Hosts, candidates).ToArray())
			}
		}
		regions = append(regions, interleave(racks, count(candidates)))
	}
	chosen := roaring.New()
	for _, host := range interleave(regions, count(candidates)) {
		if b.take(host) {
			chosen.Add(host)
		}
	}
	return b.witnessed(chosen)
}

// spared returns those of some hosts that their shards can do without. It is for hosts that seem to be down, and so take no place.
func (b *turnBudget) spared(hosts *roaring.Bitmap) *roaring.Bitmap {
	return b.witnessed(filter(hosts, b.canSpare))
}

func filter(hosts *roaring.Bitmap, keep func(host uint32) bool) *roaring.Bitmap {
	kept := roaring.New()
	for host := range roaring.Values(hosts) {
		if keep(host) {
			kept.Add(host)
		}
	}
	return kept
}
