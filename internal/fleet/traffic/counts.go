// Package traffic compares a candidate with the stable release by the requests that the http front sees.
//
// Hosts differ in speed and in load, and the requests of one host are not independent of each other. So the comparison
// has two levels. Each host gets a score for how much worse it does than in its own past (score.go), which is limited so
// that no host weighs more than another can. The leader then asks whether more of the candidate's hosts have high scores
// than the hosts of a control explain (verdict.go). A build that fails a large share of its requests is caught more simply
// (failing.go). Fronts count, relays score and add up, and the leader judges.
package traffic

import (
	"math"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// Requests are counted in buckets by their latency. The first bucket ends at fastest, and each ends 19% later than the one
// before. The last has everything from 14 s up.
const (
	Buckets            = 64
	bucketsPerDoubling = 4
	fastest            = 300 * time.Microsecond
)

// MaxSums is the most sums that a relay sends, one for each candidate and region.
const MaxSums = 1024

// maxCount keeps every sum of a host's counts far from overflowing.
const maxCount = 1 << 48

// Bucket returns the bucket of a request that took so long.
func Bucket(latency time.Duration) int {
	if latency <= fastest {
		return 0
	}
	return min(int(math.Ceil(bucketsPerDoubling*math.Log2(float64(latency)/float64(fastest)))), Buckets-1)
}

// Requests returns how many requests were counted.
func Requests(c *api.RequestCounts) uint64 { return slowerThan(c, -1) }

// slowerThan returns how many requests are in the buckets after one.
func slowerThan(c *api.RequestCounts, bucket int) (n uint64) {
	buckets := c.GetByLatency()
	for _, count := range buckets[min(bucket+1, len(buckets)):] {
		n += count
	}
	return n
}

// Since returns what a counter has counted since it read earlier.
func Since(earlier, now *api.RequestCounts) *api.RequestCounts {
	since := &api.RequestCounts{Failed: now.GetFailed() - earlier.GetFailed(), ByLatency: slices.Clone(now.GetByLatency())}
	for i, count := range earlier.GetByLatency() {
		since.ByLatency[i] -= count
	}
	return since
}

// Follows reports whether a counter that read earlier can read now, without having started again.
func Follows(earlier, now *api.RequestCounts) bool {
	for i, count := range earlier.GetByLatency() {
		if i >= len(now.GetByLatency()) || now.ByLatency[i] < count {
			return false
		}
	}
	return earlier.GetFailed() <= now.GetFailed()
}

// Plausible reports whether an honest host could have sent the counts.
func Plausible(c *api.RequestCounts) bool {
	tooLarge := func(count uint64) bool { return count > maxCount }
	return len(c.GetByLatency()) <= Buckets && !slices.ContainsFunc(c.GetByLatency(), tooLarge) && c.GetFailed() <= Requests(c)
}
