package rollout

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file works out which hosts may go down now, under rollout.max_unavailable and min_healthy. Every kind of turn comes from a turnBudget.

// A turnBudget is what the bounds leave of one service's turns. It looks only at the shards of the hosts that it is asked about.
type turnBudget struct {
	*replicas
	// whole is the hosts of which a bound may be a share. unavailable are those that use up the bounds which keep no replica.
	whole, unavailable *roaring.Bitmap
	places             int
	labels             []*labelBudget
	// taken are the hosts for which a turn has been set aside.
	taken *roaring.Bitmap
	// counted has the sets in which shards are counted.
	counted struct{ whole, unavailable, members, switching, unstarted countedSet }
}

type labelBudget struct {
	fleet.LabelBound
	index  *shardIndex
	shards []*shardBudget // by number
	// moved are the hosts that this label has put in a shard which they do not serve yet. steady are the reliable hosts without those.
	moved  *roaring.Bitmap
	steady countedSet
}

type shardBudget struct {
	name              string
	keep              int
	places            int // how many more replicas may begin to switch
	steady, switching int
}

// budget returns the turns that some bounds leave. The hosts that are switching need not be among the unavailable ones.
func (r *replicas) budget(total *api.Amount, bounds []fleet.LabelBound, whole, unavailable *roaring.Bitmap) *turnBudget {
	b := &turnBudget{replicas: r, whole: whole, unavailable: roaring.Or(unavailable, roaring.And(r.switching.hosts, r.Reports.Present()))}
	b.places, b.taken = fleet.MaySwitch(total, fleet.Count(whole))-fleet.Count(b.unavailable), roaring.New()
	c := &b.counted
	c.whole.hosts, c.unavailable.hosts, c.members.hosts = b.whole, b.unavailable, r.counting
	c.switching.hosts, c.unstarted.hosts = r.switching.hosts, r.unstarted
	for _, bound := range bounds {
		label := &labelBudget{LabelBound: bound, index: r.shardsBy(bound.Label), moved: roaring.New(), steady: countedSet{hosts: r.reliable}}
		if moved := r.movedBy[bound.Label]; moved != nil {
			label.moved, label.steady.hosts = moved, roaring.AndNot(r.reliable, moved)
		}
		b.labels = append(b.labels, label)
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
		label.shards[s.number] = b.tally(s, label)
	}
	return label.shards[s.number]
}

func (b *turnBudget) tally(s *shard, bound *labelBudget) *shardBudget {
	budget, members := &shardBudget{name: s.name, places: fleet.MaySwitch(bound.Most, s.countIn(&b.counted.whole))}, s.countIn(&b.counted.members)
	if keepsNone := bound.Keep == 0 || s.name == "" || members == 0; keepsNone {
		budget.places -= s.countIn(&b.counted.unavailable)
		return budget
	}
	budget.keep, budget.steady, budget.switching = bound.KeptOf(members), s.countIn(&bound.steady), s.countIn(&b.counted.switching)
	budget.places -= budget.switching
	if unstarted := s.countIn(&b.counted.unstarted); unstarted > 0 { // An early stage must not wait for replicas that only its success can start.
		budget.keep = max(0, min(budget.keep, members-unstarted-1))
	}
	return budget
}

// vouches reports whether a host counts towards what its shard must keep.
func (b *turnBudget) vouches(host uint32, label *labelBudget) bool {
	return b.reliable.Contains(host) && !label.moved.Contains(host)
}

// keptBeside is how many replicas of its shard must be steady for a host to go down. A shard loses nothing with a host that does not serve it.
func (b *turnBudget) keptBeside(host uint32, label *labelBudget) int {
	if label.moved.Contains(host) {
		return 0
	}
	return b.shardOf(host, label).keep
}

// spareWithout is how many more steady replicas than it must keep a shard would have without a host.
func (b *turnBudget) spareWithout(host uint32, label *labelBudget) int {
	switch s := b.shardOf(host, label); {
	case b.keptBeside(host, label) == 0:
		return 0
	case b.vouches(host, label):
		return s.steady - 1 - s.keep
	default:
		return s.steady - s.keep
	}
}

// canSpare reports whether each of a host's shards keeps enough replicas if the host goes down now.
func (b *turnBudget) canSpare(host uint32) bool {
	return !slices.ContainsFunc(b.labels, func(label *labelBudget) bool { return b.spareWithout(host, label) < 0 })
}

// neededBy returns a shard that cannot spare a host even once its other replicas have had their turns, or is empty.
func (b *turnBudget) neededBy(host uint32) string {
	for _, label := range b.labels {
		if s := b.shardOf(host, label); b.spareWithout(host, label)+s.switching < 0 {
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

// hasPlaceFor reports whether rollout.max_unavailable would let a host go down now.
func (b *turnBudget) hasPlaceFor(host uint32) bool {
	return b.places > 0 && !slices.ContainsFunc(b.labels, func(label *labelBudget) bool { return b.shardOf(host, label).places <= 0 })
}

// take sets a turn aside for a host, if there is one for it.
func (b *turnBudget) take(host uint32) bool {
	if !b.hasPlaceFor(host) || !b.canSpare(host) {
		return false
	}
	b.places--
	b.taken.Add(host)
	for _, label := range b.labels {
		s := b.shardOf(host, label)
		s.places--
		s.switching++
		if b.vouches(host, label) {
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
	chosen := roaring.New()
	for _, host := range b.dealFromRacks(candidates, fleet.Count(candidates), 0) {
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
