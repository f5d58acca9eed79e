package delivery

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// bucketsPerDoubling puts the middle of a bucket within 9.1% of every duration in it.
const bucketsPerDoubling = 4

// With adds a duration to a histogram, which may be nil, and returns that.
func With(h *api.Histogram, ms int64) *api.Histogram {
	bucket := uint32(bucketsPerDoubling * math.Log2(float64(max(1, ms))))
	return mergeHistogram(h, &api.Histogram{FirstBucket: bucket, Counts: []uint32{1}, SumMs: ms, MaxMs: ms})
}

// mergeHistogram adds one histogram to another, and returns that. Either may be nil.
func mergeHistogram(into, more *api.Histogram) *api.Histogram {
	switch {
	case more == nil:
		return into
	case into == nil:
		return proto.CloneOf(more)
	case more.FirstBucket < into.FirstBucket:
		into.Counts, into.FirstBucket = append(make([]uint32, into.FirstBucket-more.FirstBucket), into.Counts...), more.FirstBucket
	}
	offset := int(more.FirstBucket - into.FirstBucket)
	into.Counts = append(into.Counts, make([]uint32, max(0, offset+len(more.Counts)-len(into.Counts)))...)
	for i, n := range more.Counts {
		into.Counts[offset+i] += n
	}
	into.SumMs, into.MaxMs = into.SumMs+more.SumMs, max(into.MaxMs, more.MaxMs)
	return into
}

func durations(h *api.Histogram) *api.Durations {
	var count uint32
	for _, n := range h.GetCounts() {
		count += n
	}
	if count == 0 {
		return &api.Durations{}
	}
	quantile := func(share float64) int64 {
		rank, seen := uint32(math.Ceil(share*float64(count))), uint32(0)
		for i, n := range h.Counts {
			if seen += n; seen >= rank && rank < count {
				return min(h.MaxMs, int64(math.Exp2((float64(h.FirstBucket)+float64(i)+0.5)/bucketsPerDoubling)))
			}
		}
		return h.MaxMs
	}
	return &api.Durations{Count: count, MeanMs: h.SumMs / int64(count), MedianMs: quantile(0.5), P95Ms: quantile(0.95), MaxMs: h.MaxMs}
}
