package swarm

import (
	"iter"
	"math/bits"
)

// MaxPieces bounds a build, and so the memory that a peer's announcements can take.
const MaxPieces = 1 << 19

// Manifest stands in for a piece's number where the build's manifest is meant.
const Manifest = -1

// A Span is a set of pieces within one word, which is an aligned run of 64. Piece 64*Word + n is in it if bit n is set.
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

// A pieceSet is a bitmap of pieces. It grows as needed, because a peer may announce pieces before we have the manifest.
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

// A wordFilter is a Bloom filter of Spans' Words: it can report a word that was never added, but never misses one.
type wordFilter [3]uint64

// add adds a word, and reports whether it may have been there already.
func (s *wordFilter) add(word uint32) bool {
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

const allStripes = 1<<stripes - 1

// stripeBits returns a mask, valid for every word, of the pieces in a stripe.
func stripeBits(stripe int) uint64 { return 0x0101010101010101 << stripe }
