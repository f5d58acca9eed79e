package artifact

import (
	"encoding/binary"
	"math/bits"
)

// A correction adds an amount to the little-endian word that starts at a wrong byte. Because additions carry, shifting all
// addresses by one amount always takes the same correction whatever the addresses were, and so compresses well.
//
// A correction names its amount by a digit, which is the amount's lowest byte, and so always makes the wrong byte right. The
// addendTable gives the rest of the amount. Any bytes that are then still wrong get corrections of their own.
type addendTable [256]uint32

const wordBytes = 4

// defaultAddends takes each digit as a signed byte.
var defaultAddends = func() (t addendTable) {
	for digit := range t {
		t[digit] = uint32(int8(digit))
	}
	return t
}()

func word(b []byte) uint32 { return binary.LittleEndian.Uint32(b) }

// chooseAddends samples the words in which predicted is wrong, and gives each digit the amount that a clear majority of its
// words need. It counts by Boyer and Moore's vote.
func chooseAddends(plain, predicted []byte) addendTable {
	const parts, votesInPart, minLead = 16, 128, 6
	var votes [256]struct {
		addend uint32
		lead   int
	}
	for part := range parts {
		at := part * len(plain) / parts
		end := at + min(len(plain)/parts, max(8<<10, len(plain)/64))
		for range votesInPart {
			if at += commonPrefix(plain[at:end], predicted[at:end]); at+wordBytes > end {
				break
			}
			addend := word(plain[at:]) - word(predicted[at:])
			v := &votes[byte(addend)]
			if v.lead == 0 {
				v.addend = addend
			}
			v.lead += 2*btoi(v.addend == addend) - 1
			at += wordBytes
		}
	}
	table := defaultAddends
	for digit, v := range votes {
		if v.lead >= minLead {
			table[digit] = v.addend
		}
	}
	return table
}

func (t *addendTable) appendTo(stream []byte) []byte {
	for digit, addend := range t {
		if addend != defaultAddends[digit] {
			stream = binary.AppendVarint(stream, int64(int32(addend)))
		}
	}
	return stream
}

// corrections appends the corrections that turn predicted into plain, and applies them.
//
// Where the next wrong byte lies cannot be predicted, so a loop that looked for it would stall the processor at each one. This
// one makes a mask of the wrong bytes in a block, and goes through its bits.
func (t *addendTable) corrections(gaps, digits, plain, predicted []byte) (_, _ []byte) {
	const block = 64
	at, next := 0, 0 // next is the position after the last correction
	for ; at+block+wordBytes <= len(plain); at += block {
		want, have := (*[block + wordBytes]byte)(plain[at:]), (*[block + wordBytes]byte)(predicted[at:])
		if *(*[block]byte)(want[:]) == *(*[block]byte)(have[:]) {
			continue
		}
		a, b := want[:], have[:]
		wrong := mask(unequal(a, b, 0)) | mask(unequal(a, b, 8))<<8 | mask(unequal(a, b, 16))<<16 | mask(unequal(a, b, 24))<<24 |
			mask(unequal(a, b, 32))<<32 | mask(unequal(a, b, 40))<<40 | mask(unequal(a, b, 48))<<48 | mask(unequal(a, b, 56))<<56
		for wrong != 0 {
			i := bits.TrailingZeros64(wrong) % block
			x, y := word(want[i:i+wordBytes]), word(have[i:i+wordBytes])
			digit := byte(x - y)
			y += t[digit]
			binary.LittleEndian.PutUint32(have[i:i+wordBytes], y)
			gaps, digits = binary.AppendUvarint(gaps, uint64(at+i-next)), append(digits, digit)
			next = at + i + 1
			wrong &^= (1<<wordBytes - 1) << i
			if x != y {
				wrong |= mask(nonzero(uint64(x^y))) << i
			}
		}
	}
	for ; at < len(plain); at++ {
		if digit := plain[at] - predicted[at]; digit != 0 {
			gaps, digits = binary.AppendUvarint(gaps, uint64(at-next)), append(digits, digit)
			add(predicted[at:], t[digit])
			next = at + 1
		}
	}
	return gaps, digits
}

// mask gathers the top bits of x's bytes, which must be its only bits, into one byte.
func mask(x uint64) uint64 { return x * 0x0002040810204081 >> 56 }

// correct applies the corrections in order, and says whether they were well formed.
func correct(plain, addends, gaps, digits []byte) bool {
	table := defaultAddends
	for len(addends) > 0 {
		addend, n := binary.Varint(addends)
		if n <= 0 {
			return false
		}
		table[byte(addend)], addends = uint32(addend), addends[n:]
	}
	at, read := 0, 0
	for _, digit := range digits {
		var gap uint64
		var n int
		// Gaps of one byte and of two are both common, and a branch between them would often be mispredicted.
		if read+1 < len(gaps) && gaps[read]&gaps[read+1] < 0x80 {
			more := uint64(gaps[read] >> 7)
			gap, n = uint64(gaps[read]&0x7f)|uint64(gaps[read+1])<<7&-more, 1+int(more)
		} else {
			gap, n = binary.Uvarint(gaps[read:])
		}
		if n <= 0 || gap >= uint64(len(plain)-at) {
			return false
		}
		at, read = at+int(gap), read+n
		add(plain[at:], table[digit])
		at++
	}
	return read == len(gaps)
}

// add adds to the little-endian word at the start of b, or to as much of it as there is.
func add(b []byte, addend uint32) {
	if len(b) >= wordBytes {
		binary.LittleEndian.PutUint32(b, word(b)+addend)
		return
	}
	for i := range b {
		addend += uint32(b[i])
		b[i], addend = byte(addend), addend>>8
	}
}
