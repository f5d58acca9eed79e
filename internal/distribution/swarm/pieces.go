package swarm

import (
	"iter"
	"math/bits"
)

// MaxPieces bounds a build, and so the memory that a peer's announcements can take.
const MaxPieces = 1 << 19

// Manifest stands in for a piece's number where the build's manifest is meant.
const Manifest = -1

// A Span is a set of pieces that lie within one run of 64: piece 64*Word + n is in it if bit n is set.
type Span struct {
	Word uint32
	Bits uint64
}

func spanOf(piece int) Span { return Span{uint32(piece / 64), 1 << (piece % 64)} }

func (s Span) pieces() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := s.Bits; rest != 0 && yield(int(s.Word)*64+bits.TrailingZeros64(rest)); rest &= rest - 1 {
		}
	}
}

// A pieceSet grows as needed, since a peer may speak of pieces before the manifest says how many there are.
type pieceSet []uint64

func (p pieceSet) word(w uint32) uint64 {
	if int(w) < len(p) {
		return p[w]
	}
	return 0
}

func (p pieceSet) has(piece int) bool { return p.word(uint32(piece/64))>>(piece%64)&1 == 1 }

func (p *pieceSet) add(s Span) {
	if short := int(s.Word) + 1 - len(*p); short > 0 {
		*p = append(*p, make([]uint64, short)...)
	}
	(*p)[s.Word] |= s.Bits
}

func (p pieceSet) remove(s Span) {
	if int(s.Word) < len(p) {
		p[s.Word] &^= s.Bits
	}
}

// pieceWords is a rough set of Spans' Words: it may take one for another.
type pieceWords [3]uint64

// add says whether the word may have been there already.
func (s *pieceWords) add(word uint32) bool {
	at, bit := &s[word/64%uint32(len(s))], uint64(1)<<(word%64)
	had := *at&bit != 0
	*at |= bit
	return had
}

func allPieces(count int) pieceSet {
	set := make(pieceSet, (count+63)/64)
	for w := range set {
		set[w] = 1<<min(64, count-64*w) - 1
	}
	return set
}

const allLanes = 1<<lanes - 1

// laneBits has a bit for each piece of the lane, in any word.
func laneBits(lane int) uint64 { return 0x0101010101010101 << lane }
