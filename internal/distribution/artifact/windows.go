package artifact

import (
	"slices"
	"sort"
)

const (
	windowMargin = 4 << 10  // beyond what the hits suggest
	windowJoin   = 16 << 10 // windows that are closer become one
	witnesses    = 8        // on each side of a hit, the hits that may confirm it
)

// chooseWindows picks the parts of a base that a chunk of n bytes most likely came from. Each hit claims as much of
// the base around it as lies between its neighbours in the chunk.
func chooseWindows(hits []hit, n int, baseSize int64) []span {
	if sure := confirmed(hits); len(sure) > 0 {
		hits = sure
	}
	w := windowSet{budget: windowBudget(n)}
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

// confirmed keeps the hits that another nearby agrees with to the byte. Programs repeat themselves so much that a
// lone hit is usually a likeness, and not the origin.
func confirmed(hits []hit) (sure []hit) {
	for i, h := range hits {
		if slices.ContainsFunc(hits[max(i-witnesses, 0):min(i+witnesses+1, len(hits))], h.agrees) {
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
	if budget -= end - start; budget >= 0 && (last > first || len(w.spans) < maxWindows) {
		w.spans, w.budget = slices.Replace(w.spans, first, last, span{start, end - start}), budget
	}
}
