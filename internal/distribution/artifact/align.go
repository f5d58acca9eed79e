package artifact

import (
	"math/bits"
	"slices"
)

const (
	lookahead  = 64 // how many bytes are compared to score an alignment
	goodEnough = 52 // the score from which no other alignment is looked for
	switchGain = 10 // how much more another alignment must score to be worth a new copy
	gramStep   = 4  // the distance between the positions of the old bytes that the gramTable holds
	candidates = 4  // how many matches from the gramTable are tried on each side of the expected position
	equalScore = 4  // what an equal byte adds to a copy's score, from which a different byte subtracts 1
	minCopy    = 16
)

// copyOp is a part of a chunk that is nearly the same as a part of the old bytes.
type copyOp struct{ at, from, length int }

// aligner finds the copies that make up a chunk. An alignment is a shift between the chunk and the old bytes. Like
// bsdiff, the aligner follows one alignment across any number of changed bytes, until another is clearly better. Unlike
// bsdiff it builds no suffix array: it tries the alignments that the index suggests, and only if those fail does it
// search for 8-byte strings (grams) in the old bytes.
type aligner struct {
	plain, old []byte
	hints      []copyOp // in the chunk's order
	copies     []copyOp
	grams      gramTable
}

func (a *aligner) align() {
	a.copies, a.grams.built = a.copies[:0], false
	hints, misses := a.hints, 0
	current := copyOp{} // its length is not known until the next one is found
	for at := 0; at+8 <= len(a.plain); {
		shift := current.from - current.at
		if same := a.exact(at, at+shift); same > 0 {
			at += same
			if same >= 8 {
				misses = 0
			}
			continue
		}
		score := a.likeness(at, at+shift)
		// In the chunk's last bytes no score can be good enough, and a search is not worth the gramTable.
		if score >= goodEnough || len(a.plain)-at < lookahead && !a.grams.built && current.at < at-lookahead {
			at++
			continue
		}
		for len(hints) > 1 && hints[0].at < at {
			hints = hints[1:]
		}
		from, best := a.search(at, at+shift, hints)
		if best < score+switchGain {
			// Take longer steps the longer nothing matches. The step is odd so that it still meets the positions in the
			// gramTable.
			misses++
			at += 1 + misses/256*2
			continue
		}
		current = a.switchCopy(current, copyOp{at: at, from: from})
		at, misses = at+max(1, a.exact(at, from)), 0
	}
	a.switchCopy(current, copyOp{at: len(a.plain)})
}

// search finds the place in the old bytes that is most like the chunk at this position, preferring those near expected.
func (a *aligner) search(at, expected int, hints []copyOp) (from, best int) {
	try := func(place int) {
		if score := a.likeness(at, place); score > best {
			from, best = place, score
		}
	}
	if len(hints) > 0 {
		try(hints[0].from - hints[0].at + at)
		if best >= goodEnough {
			return from, best
		} else if best < lookahead/2 {
			best = 0 // Such a score is no better than chance.
		}
	}
	places := a.grams.find(a.old, load(a.plain, at))
	i, _ := slices.BinarySearch(places, int32(expected))
	for d := range candidates {
		if i+d < len(places) && load(a.old, int(places[i+d])) == load(a.plain, at) {
			try(int(places[i+d]))
		}
		if i-d > 0 && load(a.old, int(places[i-d-1])) == load(a.plain, at) {
			try(int(places[i-d-1]))
		}
	}
	return from, best
}

// switchCopy ends the last copy and starts the next. The last is extended forwards and the next backwards for as long
// as their scores grow, and if they overlap they are split at the best point. It returns next with its new start.
func (a *aligner) switchCopy(last, next copyOp) copyOp {
	room := next.at - last.at
	last.length = a.reach(last.at, last.from, min(room, len(a.old)-last.from), +1)
	back := a.reach(next.at-1, next.from-1, min(room, next.from), -1)
	if overlap := last.length + back - room; overlap > 0 {
		keep, lead, best := 0, 0, 0
		for i := range overlap {
			b := a.plain[next.at-back+i]
			lead += btoi(b == a.old[last.from+room-back+i]) - btoi(b == a.old[next.from-back+i])
			if lead > best {
				keep, best = i+1, lead
			}
		}
		last.length, back = last.length-overlap+keep, back-keep
	}
	if last.length >= minCopy {
		a.copies = append(a.copies, last)
	}
	return copyOp{at: next.at - back, from: next.from - back}
}

// reach returns the length, up to limit and in the direction of step, at which a copy has its highest score.
func (a *aligner) reach(at, from, limit, step int) (length int) {
	score, best := 0, 0
	for n := 0; n < limit; {
		switch {
		case a.plain[at+n*step] != a.old[from+n*step]:
			n, score = n+1, score-1
		case step > 0:
			run := commonPrefix(a.plain[at+n:at+limit], a.old[from+n:])
			n, score = n+run, score+run*equalScore
		default:
			n, score = n+1, score+equalScore
		}
		if score > best {
			length, best = n, score
		}
	}
	return length
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}

// exact counts the bytes that are equal from these positions on.
func (a *aligner) exact(at, from int) int {
	if from < 0 || from >= len(a.old) {
		return 0
	}
	return commonPrefix(a.plain[at:], a.old[from:])
}

func commonPrefix(a, b []byte) (n int) {
	limit := min(len(a), len(b))
	for ; n+32 <= limit; n += 32 {
		x, y := (*[32]byte)(a[n:])[:], (*[32]byte)(b[n:])[:]
		if (load(x, 0)^load(y, 0))|(load(x, 8)^load(y, 8))|(load(x, 16)^load(y, 16))|(load(x, 24)^load(y, 24)) != 0 {
			break
		}
	}
	for ; n+8 <= limit; n += 8 {
		if x := load(a, n) ^ load(b, n); x != 0 {
			return n + bits.TrailingZeros64(x)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

// likeness counts the equal bytes among the next lookahead from these positions.
func (a *aligner) likeness(at, from int) (equal int) {
	if from < 0 {
		return 0
	}
	const low = 0x7f7f7f7f7f7f7f7f
	limit := min(lookahead, len(a.plain)-at, len(a.old)-from)
	for n := 0; n+8 <= limit; n += 8 {
		x := load(a.plain, at+n) ^ load(a.old, from+n)
		equal += bits.OnesCount64(^(x&low + low | x | low))
	}
	return equal
}

// gramTable finds where 8 bytes occur in the old bytes, among every gramStep'th position.
type gramTable struct {
	built  bool
	shift  int
	ends   []int32 // of each bucket in places
	places []int32
}

// find gives, in order, the places whose hash is gram's. The table is built on first use.
func (t *gramTable) find(old []byte, gram uint64) []int32 {
	if !t.built {
		t.build(old)
	}
	bucket := gram * prime1 >> t.shift
	return t.places[t.ends[bucket]:t.ends[bucket+1]]
}

// build groups the positions of the old bytes by the hash of their gram, with a counting sort.
func (t *gramTable) build(old []byte) {
	n := max(len(old)-8+gramStep, 0) / gramStep
	t.built, t.shift = true, 64-bits.Len(uint(n/2))
	buckets := 1 << (64 - t.shift)
	t.ends, t.places = slices.Grow(t.ends[:0], buckets+2)[:buckets+2], slices.Grow(t.places[:0], n)[:n]
	clear(t.ends)
	for i := range n {
		t.ends[load(old, i*gramStep)*prime1>>t.shift+2]++
	}
	for b := 2; b < len(t.ends); b++ {
		t.ends[b] += t.ends[b-1]
	}
	for i := range n {
		end := &t.ends[load(old, i*gramStep)*prime1>>t.shift+1]
		t.places[*end] = int32(i * gramStep)
		*end++
	}
}
