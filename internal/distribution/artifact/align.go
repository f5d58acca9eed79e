package artifact

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	lookahead  = 64 // how many bytes are compared to score an alignment
	goodEnough = 52 // the score from which no other alignment is looked for
	plausible  = 32 // the score below which an alignment may be chance
	maxDoubts  = 16 // after this many searches in vain for a better alignment than a plausible one, a lower score will do
	switchGain = 8  // how much more another alignment must score to be worth a new copy
	candidates = 4  // how many matches from the gramTable are tried on each side of the expected position

	// The distance between the positions of the old bytes that the gramTable holds. Bytes that look random are compressed or
	// encrypted. They have no short matches, and a sparse table finds the long ones.
	gramStep       = 4
	randomGramStep = 32

	equalScore = 4   // what an equal byte adds to a copy's score, from which a different byte subtracts 1
	maxDrop    = 128 // how far below its best a copy's score may fall before the copy is extended no further
	maxOverlap = 256 // how much of what is certain of one copy the next may take over
	maxLapse   = 128 // how many bytes may match poorly inside one copy
	minCopy    = 16
)

// copyOp is a part of a chunk that is nearly the same as a part of the old bytes.
type copyOp struct{ at, from, length int }

func (c copyOp) shift() int { return c.from - c.at }
func (c copyOp) end() int   { return c.at + c.length }

// aligner finds the copies that make up a chunk. An alignment is a shift between the chunk and the old bytes. Like
// bsdiff, the aligner follows one alignment across any number of changed bytes, until another is clearly better. Unlike
// bsdiff it builds no suffix array: it tries the alignments that the index suggests, and only if those fail does it
// search for 8-byte strings (grams) in the old bytes.
type aligner struct {
	plain, old []byte
	random     bool     // whether plain looks random
	hints      []copyOp // in the chunk's order
	copies     []copyOp
	grams      gramTable
}

func (a *aligner) align() {
	a.copies, a.grams.built = a.copies[:0], false
	hints, misses, doubts := a.hints, 0, 0
	current := copyOp{} // its length is what is certain so far
	for at := 0; at+8 <= len(a.plain); {
		// Against an old base, even the right alignment scores poorly. So the bar is lowered while nothing better turns up.
		shift, enough := current.shift(), max(goodEnough-doubts/maxDoubts, plausible)
		score := a.likeness(at, at+shift)
		if score >= enough {
			if at-current.end() > maxLapse {
				current = a.switchCopy(current, copyOp{at: at, from: at + shift})
			}
			at = a.follow(at, shift, lookahead, enough)
			current.length = max(current.length, at-current.at)
			at, misses = at+lookahead/2, 0
			continue
		}
		if same := a.exact(at, at+shift); same > 0 {
			at += same
			if same >= 8 {
				misses = 0
			}
			continue
		}
		// In the chunk's last bytes no score can be good enough, and a search is not worth the gramTable.
		if len(a.plain)-at < lookahead && !a.grams.built && current.at < at-lookahead {
			break
		}
		for len(hints) > 1 && hints[0].at < at {
			hints = hints[1:]
		}
		from, best := a.search(at, at+shift, hints)
		if best < score+switchGain {
			// Take longer steps the longer nothing matches. The step is odd so that it still meets the positions in the
			// gramTable.
			misses, doubts = misses+1, doubts+btoi(score >= plausible)
			at += 3 + misses/32*2
			continue
		}
		current = a.switchCopy(current, copyOp{at: at, from: from})
		at, misses, doubts = at+max(1, a.exact(at, from)), 0, 0
	}
	a.switchCopy(current, copyOp{at: len(a.plain)})
}

// follow scores an alignment at every step'th position after at, and returns the last one before the score is not enough.
func (a *aligner) follow(at, shift, step, enough int) int {
	for a.likeness(at+step, at+step+shift) >= enough {
		at += step
	}
	return at
}

// search finds the place in the old bytes that is most like the chunk at this position, preferring those near expected.
func (a *aligner) search(at, expected int, hints []copyOp) (from, best int) {
	try := func(place int) {
		if score := a.likeness(at, place); score > best {
			from, best = place, score
		}
	}
	for _, hint := range hints[:min(len(hints), 2)] {
		try(hint.shift() + at)
	}
	if best >= goodEnough || best >= plausible && a.random {
		return from, best
	} else if best < plausible {
		best = 0
	}
	if !a.grams.built && a.random {
		a.grams.build(a.old, randomGramStep)
	} else if !a.grams.built {
		a.grams.build(a.old, gramStep)
	}
	gram := load(a.plain, at)
	places := a.grams.find(gram)
	i, _ := slices.BinarySearch(places, int32(expected))
	for d := range candidates {
		if i+d < len(places) && load(a.old, int(places[i+d])) == gram {
			try(int(places[i+d]))
		}
		if i-d > 0 && load(a.old, int(places[i-d-1])) == gram {
			try(int(places[i-d-1]))
		}
	}
	return from, best
}

// switchCopy ends the last copy and starts the next. The last is extended forwards and the next backwards for as long
// as their scores grow, and if they overlap they are split at the best point. It returns next with its new start, or
// last if the two turn out to be one.
func (a *aligner) switchCopy(last, next copyOp) copyOp {
	room := next.at - last.at
	sure := min(last.length, room)
	last.length = sure + a.reach(last.at+sure, last.from+sure, min(room, len(a.old)-last.from)-sure, +1)
	back := a.reach(next.at-1, next.from-1, min(room, room-sure+maxOverlap, next.from), -1)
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
	if last.shift() == next.shift() && last.length+back == room && next.at < len(a.plain) {
		last.length = room
		return last
	}
	if last.length >= minCopy {
		a.copies = append(a.copies, last)
	}
	return copyOp{at: next.at - back, from: next.from - back}
}

// reach returns the length, up to limit and in the direction of step, at which a copy has its highest score.
func (a *aligner) reach(at, from, limit, step int) (length int) {
	score, best := 0, 0
	for n := 0; n < limit && score > best-maxDrop; {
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
	limit := min(len(a.plain)-at, len(a.old)-from)
	if limit >= lookahead {
		x, y := (*[lookahead]byte)(a.plain[at:])[:], (*[lookahead]byte)(a.old[from:])[:]
		return lookahead - bits.OnesCount64(unequal(x, y, 0)|unequal(x, y, 8)>>1|unequal(x, y, 16)>>2|unequal(x, y, 24)>>3|
			unequal(x, y, 32)>>4|unequal(x, y, 40)>>5|unequal(x, y, 48)>>6|unequal(x, y, 56)>>7)
	}
	for n := 0; n+8 <= limit; n += 8 {
		equal += 8 - bits.OnesCount64(unequal(a.plain[at:], a.old[from:], n))
	}
	return equal
}

// unequal compares the 8 bytes of a and b from at, and sets the top bit of each byte in which they differ.
func unequal(a, b []byte, at int) uint64 {
	return nonzero(binary.LittleEndian.Uint64(a[at:]) ^ binary.LittleEndian.Uint64(b[at:]))
}

// nonzero sets the top bit of each byte of x that is not zero, and clears the other bits.
func nonzero(x uint64) uint64 {
	const low = 0x7f7f7f7f7f7f7f7f
	return (x&low + low | x) &^ low
}

// gramTable finds where 8 bytes occur in the old bytes, among some of their positions.
type gramTable struct {
	built  bool
	shift  uint
	ends   []int32 // of each bucket in places
	places []int32
}

// find gives, in order, the places whose hash is gram's.
func (t *gramTable) find(gram uint64) []int32 {
	bucket := gram * prime1 >> t.shift
	return t.places[t.ends[bucket]:t.ends[bucket+1]]
}

// build groups every step'th position of the old bytes by the hash of its gram, with a counting sort.
func (t *gramTable) build(old []byte, step int) {
	n := max(len(old)-8+step, 0) / step
	shift := uint(64-bits.Len(uint(n/2|1))) & 63 // The mask spares the loops a check.
	buckets := 1 << (64 - shift)
	ends, places := slices.Grow(t.ends[:0], buckets+2)[:buckets+2], slices.Grow(t.places[:0], n)[:n]
	clear(ends)
	for at := 0; at+8 <= len(old); at += step {
		ends[load(old, at)*prime1>>shift+2]++
	}
	sum := int32(0)
	for b, count := range ends {
		sum += count
		ends[b] = sum
	}
	for at := 0; at+8 <= len(old); at += step {
		end := &ends[load(old, at)*prime1>>shift+1]
		places[*end] = int32(at)
		*end++
	}
	*t = gramTable{true, shift, ends, places}
}
