package artifact

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
)

// A delta gives a chunk as nearly exact copies of parts of an earlier build, the base. A linker moves addresses all
// through a program, so exact copies are short; but nearly exact ones are long, and what must be added to them is
// sparse and repetitive. After the codec's byte come:
//
//	the first baseTagBytes of the base's name
//	the windows, as a count and then a gap and a length for each: the parts of the base's stream to be read
//	four streams, each as its length, its stored length, and its bytes: zstd, unless the two lengths are equal
//
// The streams are compressed apart because their statistics differ. All numbers are varints. A delta names bytes of
// the base and not its chunks, so the two builds need not have chunks of one size.
const (
	streamCopies   = iota // for each copy: the literal bytes before it, its length, and its jump in the windows
	streamGaps            // for each correction: the bytes of the chunk since the last
	streamDigits          // for each correction: a signed byte, added with carry as to a little-endian number
	streamLiterals        // the bytes between the copies
	numStreams
)

const (
	baseTagBytes = 8
	maxWindows   = 64
)

// windowBudget bounds the bytes of the base that a delta may have read for it.
func windowBudget(chunkLen int) int64 { return int64(2*chunkLen + 4*MinChunkBytes) }

// ErrNoBase means that a delta could not be decoded because its base could not be read.
var ErrNoBase = errors.New("the base of the delta is missing or damaged here")

// Base is a build to encode or decode against.
type Base struct {
	Manifest *Manifest
	Stream   io.ReaderAt // all its files, end to end
}

// span is a part of a base's stream.
type span struct{ offset, length int64 }

func (s span) end() int64 { return s.offset + s.length }

// read puts the windows end to end in buf.
func (b Base) read(windows []span, buf []byte) ([]byte, error) {
	buf = buf[:0]
	for _, w := range windows {
		n := len(buf)
		buf = slices.Grow(buf, int(w.length))[:n+int(w.length)]
		if _, err := b.Stream.ReadAt(buf[n:], w.offset); err != nil {
			return buf, fmt.Errorf("%w: %v", ErrNoBase, err)
		}
	}
	return buf, nil
}

// BaseOf gives the start of the name of the build that a piece of chunk i needs. It is empty unless that is a delta.
func (m *Manifest) BaseOf(i int, piece []byte) string {
	if len(piece) >= m.ChunkLen(i) || len(piece) <= baseTagBytes || piece[0] != codecDelta {
		return ""
	}
	return hex.EncodeToString(piece[1:][:baseTagBytes])
}

// DecodeDelta is Decode for a piece that BaseOf names a base for. ErrBadPiece blames the sender only if base.Stream
// fails rather than give damaged bytes.
func (m *Manifest) DecodeDelta(i int, piece, buf []byte, base Base) ([]byte, error) {
	d := patchers.get()
	defer patchers.put(d)
	plain := slices.Grow(buf[:0], m.ChunkLen(i))[:m.ChunkLen(i)]
	return m.verified(i, plain, d.patch(plain, piece, base))
}

// patcher holds the buffers for decoding one delta.
type patcher struct {
	windows []span
	old     []byte
	buffers [numStreams][]byte
}

var patchers freeList[patcher]

var errMalformed = errors.New("the delta is malformed")

func (p *patcher) patch(plain, piece []byte, base Base) (err error) {
	r := reader{rest: piece[min(len(piece), 1+baseTagBytes):]}
	p.windows = p.windows[:0]
	end, budget := int64(0), windowBudget(len(plain))
	for range r.number(maxWindows) {
		offset := end + r.number(base.Manifest.Size()-end)
		length := r.number(min(budget, base.Manifest.Size()-offset))
		p.windows, end, budget = append(p.windows, span{offset, length}), offset+length, budget-length
	}
	var streams [numStreams][]byte
	for s := range streams {
		length := int(r.number(int64(len(plain))))
		if streams[s] = r.bytes(int64(length)); len(streams[s]) < length {
			p.buffers[s] = slices.Grow(p.buffers[s][:0], length)
			if streams[s], err = decoder().DecodeAll(streams[s], p.buffers[s][:0:length]); err != nil {
				return err
			}
		}
	}
	if r.failed || len(r.rest) > 0 {
		return errMalformed
	}
	if p.old, err = base.read(p.windows, p.old); err != nil {
		return err
	}
	if !assemble(plain, p.old, streams[streamCopies], streams[streamLiterals]) ||
		!correct(plain, streams[streamGaps], streams[streamDigits]) {
		return errMalformed
	}
	return nil
}

// assemble fills plain with copies from old, and literals between them.
func assemble(plain, old, copies, literals []byte) bool {
	r, from := reader{rest: copies}, int64(0)
	for len(r.rest) > 0 {
		skip := r.number(int64(min(len(plain), len(literals))))
		length := r.number(int64(len(plain)) - skip)
		jump := r.number(4 * int64(len(old)+MaxChunkBytes))
		from += skip + (jump>>1 ^ -(jump & 1))
		if from < 0 || from+length > int64(len(old)) {
			return false
		}
		copy(plain, literals[:skip])
		copy(plain[skip:], old[from:from+length])
		plain, literals, from = plain[skip+length:], literals[skip:], from+length
	}
	return !r.failed && len(literals) == len(plain) && copy(plain, literals) == len(plain)
}

// maxCarryBytes bounds how far one correction can carry: to the end of a 32-bit word.
const maxCarryBytes = 4

// correct applies the corrections in order. With carries, one shift of all addresses is always the same digits,
// whatever the addresses were.
func correct(plain, gaps, digits []byte) bool {
	at := 0
	for _, digit := range digits {
		gap, n := binary.Uvarint(gaps)
		if n <= 0 || gap >= uint64(len(plain)-at) {
			return false
		}
		at, gaps = at+int(gap), gaps[n:]
		add(plain[at:], digit)
		at++
	}
	return len(gaps) == 0
}

// add adds a signed digit to the little-endian number at the start of b.
func add(b []byte, digit byte) {
	carry := int(int8(digit))
	for i := 0; carry != 0 && i < min(len(b), maxCarryBytes); i++ {
		carry += int(b[i])
		b[i], carry = byte(carry), carry>>8
	}
}
