package artifact

import (
	"slices"
	"sort"
)

const (
	windowMargin = 4 << 10  // what is added to each side of a window
	windowJoin   = 16 << 10 // windows that are closer than this are merged
	confirmRange = 8        // how many hits on each side of a hit may confirm it
)

// chooseWindows picks the parts of a base that a chunk of n bytes most likely came from. The window around each hit
// reaches as far as the previous and the next hit do in the chunk. Offset is where the chunk lies in its own build.
func chooseWindows(hits []hit, offset int64, n int, baseSize int64) []span {
	w := windowSet{budget: windowBudget(n)}
	if sure := confirmed(hits); len(sure) > 0 {
		hits = sure
	}
	if explained(hits) < n/4 {
		// Few anchors match. That happens when every entry of a table has changed, and a table seldom moves far, so try the
		// same offset in the base as well.
		w.claim(max(offset-windowMargin, 0), min(offset+int64(n)+windowMargin, baseSize))
	}
	for i, h := range hits {
		before, after := h.at, n-h.at
		if i > 0 {
			before -= hits[i-1].at
		}
		if i+1 < len(hits) {
			after = hits[i+1].at - h.at
		}
		w.claim(max(h.offset-int64(before)-windowMargin, 0), min(h.offset+int64(after)+windowMargin, baseSize))
	}
	return w.spans
}

// explained counts the bytes of the chunk that lie between two hits with the same shift.
func explained(hits []hit) (n int) {
	for i := 1; i < len(hits); i++ {
		if hits[i].agrees(hits[i-1]) {
			n += hits[i].at - hits[i-1].at
		}
	}
	return n
}

// confirmed returns the hits that have the same shift as another hit nearby. Programs repeat themselves so much that a
// lone hit is usually a coincidence.
func confirmed(hits []hit) (sure []hit) {
	for i, h := range hits {
		if slices.ContainsFunc(hits[max(i-confirmRange, 0):min(i+confirmRange+1, len(hits))], h.agrees) {
			sure = append(sure, h)
		}
	}
	return sure
}

// windowSet is disjoint spans, in order, that stay within the limits of a delta.
type windowSet struct {
	spans  []span
	budget int64
}

// claim adds the bytes from start to end, unless that would pass a limit.
func (w *windowSet) claim(start, end int64) {
	if start >= end {
		return
	}
	first := sort.Search(len(w.spans), func(i int) bool { return w.spans[i].end()+windowJoin >= start })
	last, budget := first, w.budget
	for ; last < len(w.spans) && w.spans[last].offset <= end+windowJoin; last++ {
		start, end = min(start, w.spans[last].offset), max(end, w.spans[last].end())
		budget += w.spans[last].length
	}
	budget -= end - start
	if budget >= 0 && (last > first || len(w.spans) < maxWindows) {
		w.spans, w.budget = slices.Replace(w.spans, first, last, span{start, end - start}), budget
	}
}
