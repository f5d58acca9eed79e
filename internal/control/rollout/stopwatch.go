package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"
)

// A stopwatch knows since when each host has been in some set without a break.
type stopwatch struct {
	hosts *roaring.Bitmap
	// joined has no entry for the hosts of the first update, which may be the whole fleet. They have been in the set since started.
	started time.Duration
	joined  map[uint32]time.Duration
}

// update takes the set as it is now, and keeps it. It returns how many hosts it had to go through.
func (w *stopwatch) update(now time.Duration, hosts *roaring.Bitmap) (changes int) {
	if w.hosts == nil || w.hosts.IsEmpty() {
		*w = stopwatch{hosts: hosts, started: now}
		return 0
	}
	if w.joined == nil {
		w.joined = map[uint32]time.Duration{}
	}
	for host := range roaring.Values(roaring.Xor(w.hosts, hosts)) {
		if changes++; hosts.Contains(host) {
			w.joined[host] = now
		} else {
			delete(w.joined, host)
		}
	}
	w.hosts = hosts
	return changes
}

// since returns when a host of the set joined it.
func (w *stopwatch) since(host uint32) time.Duration {
	if at, ok := w.joined[host]; ok {
		return at
	}
	return w.started
}

// joinedBy returns those of some hosts that have been in the set since a certain time, or for longer.
func (w *stopwatch) joinedBy(among *roaring.Bitmap, at time.Duration) *roaring.Bitmap {
	found := roaring.New()
	for host := range roaring.Values(roaring.And(among, w.hosts)) {
		if w.since(host) <= at {
			found.Add(host)
		}
	}
	return found
}
