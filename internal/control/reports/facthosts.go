package reports

import (
	"bytes"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// containerBytes is about what a bitmap needs for each range of 65,536 numbers that it has a host in, besides their encoding.
	containerBytes = 96
	// A set that has fewer hosts than this in each of several such ranges is kept as a list. In a large fleet nearly all are: the few
	// hosts that a small service has at one relay are scattered over all the numbers.
	scatteredBelow = 16
)

// factHosts is the hosts of which one relay says that a fact is true. Those never change.
type factHosts struct {
	// The set is in one of these. The list is sorted.
	bitmap  *roaring.Bitmap
	list    []uint32
	encoded []byte // of a bitmap that came whole
	// count is how many hosts the set has, and bytes what it takes.
	count, bytes int
	// These are the reader and the present hosts of the last call of presentIfNew.
	readBy    any
	readAmong *roaring.Bitmap
}

func newFactHosts(hosts *roaring.Bitmap, encoded []byte) *factHosts {
	stats := hosts.Stats()
	count, containers := int(stats.Cardinality), int(stats.Containers)
	if containers > 1 && count < scatteredBelow*containers {
		return &factHosts{list: hosts.ToArray(), count: count, bytes: containerBytes + 4*count}
	}
	size := max(len(encoded), int(hosts.GetSerializedSizeInBytes())) + containers*containerBytes
	return &factHosts{bitmap: hosts, encoded: encoded, count: count, bytes: size}
}

// decodeFactHosts returns old, which may be nil, if it finds the set unchanged.
func decodeFactHosts(encoded []byte, old *factHosts) (*factHosts, error) {
	if old != nil && old.encoded != nil && bytes.Equal(old.encoded, encoded) {
		return old, nil
	}
	hosts, err := fleet.DecodeHosts(encoded)
	if err != nil {
		return nil, err
	}
	set := newFactHosts(hosts, encoded)
	if old != nil && old.list != nil && slices.Equal(old.list, set.list) {
		return old, nil
	}
	return set, nil
}

// all returns a bitmap that the caller must not change.
func (set *factHosts) all() *roaring.Bitmap {
	if set.bitmap != nil {
		return set.bitmap
	}
	return roaring.BitmapOf(set.list...)
}

// among returns a new bitmap, with those of some hosts that are in the set.
func (set *factHosts) among(hosts *roaring.Bitmap) *roaring.Bitmap {
	if set.bitmap != nil {
		return roaring.And(set.bitmap, hosts)
	}
	both := roaring.New()
	for _, host := range set.list {
		if hosts.Contains(host) {
			both.Add(host)
		}
	}
	return both
}

func (set *factHosts) intersects(hosts *roaring.Bitmap) bool {
	if set.bitmap != nil {
		return set.bitmap.Intersects(hosts)
	}
	return slices.ContainsFunc(set.list, hosts.Contains)
}

func (set *factHosts) contains(host uint32) bool {
	if set.bitmap != nil {
		return set.bitmap.Contains(host)
	}
	_, found := slices.BinarySearch(set.list, host)
	return found
}

// presentIfNew returns those of the hosts that are present at the relay, or none if the reader has been given them already.
func (set *factHosts) presentIfNew(relay *relayReport, reader any) *roaring.Bitmap {
	if set.readBy == reader && set.readAmong == relay.present {
		return roaring.New()
	}
	set.readBy, set.readAmong = reader, relay.present
	return set.among(relay.present)
}
