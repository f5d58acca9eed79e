package rollout

import (
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file finds a host's shard, and counts a shard's replicas.

// maxListed is the size up to which a shard is a list. To count a few hosts in a dense set is several times quicker than to intersect bitmaps.
const maxListed = 256

// A shard is the fleet's hosts that have one value of a label. Those that lack the label form one with no name, which keeps no replica.
type shard struct {
	name   string
	number int // from 0, among those of its label
	// listed has the hosts, unless there have been too many and they are in large.
	listed []uint32
	large  *roaring.Bitmap
}

func (s *shard) add(host uint32) {
	if s.large == nil && len(s.listed) == maxListed {
		s.large, s.listed = roaring.BitmapOf(s.listed...), nil
	}
	if s.large != nil {
		s.large.Add(host)
	} else {
		s.listed = append(s.listed, host)
	}
}

func (s *shard) remove(host uint32) {
	if s.large != nil {
		s.large.Remove(host)
	}
	s.listed = slices.DeleteFunc(s.listed, func(other uint32) bool { return other == host })
}

// among yields the shard's hosts that are in a set.
func (s *shard) among(set *roaring.Bitmap) iter.Seq[uint32] {
	if s.large != nil {
		return roaring.Values(roaring.And(s.large, set))
	}
	return func(yield func(uint32) bool) {
		for _, host := range s.listed {
			if set.Contains(host) && !yield(host) {
				return
			}
		}
	}
}

// A countedSet is a set in which shards are counted. It gets its dense form, with a bit for each host, when that is first needed.
type countedSet struct {
	hosts *roaring.Bitmap
	dense []uint64
}

func (s *shard) countIn(set *countedSet) (n int) {
	if s.large != nil {
		return int(s.large.AndCardinality(set.hosts))
	} else if set.dense == nil {
		set.dense = set.hosts.ToDense()
	}
	for _, host := range s.listed {
		if word := int(host / 64); word < len(set.dense) {
			n += int(set.dense[word] >> (host % 64) & 1)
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

func (t *Term) shardsBy(label string) *shardIndex {
	index := t.shards[label]
	if index == nil {
		index = &shardIndex{byName: map[string]*shard{}}
		t.shards[label] = index
	}
	for _, n := range t.State.NodesSince(index.version) {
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
	if old, next := index.ofHost[host], index.byName[name]; old != next {
		if old != nil {
			old.remove(host)
		}
		index.ofHost[host] = next
		next.add(host)
	}
}

// shardsOf yields each shard that has any of some hosts, except the one with no name.
func (index *shardIndex) shardsOf(hosts *roaring.Bitmap) iter.Seq[*shard] {
	return func(yield func(*shard) bool) {
		seen := roaring.New()
		for host := range roaring.Values(hosts) {
			if s := index.ofHost[host]; s.name != "" && seen.CheckedAdd(uint32(s.number)) && !yield(s) {
				return
			}
		}
	}
}
