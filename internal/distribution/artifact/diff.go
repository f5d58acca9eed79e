package artifact

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
)

// differ holds the buffers for encoding one delta.
type differ struct {
	aligner
	hits      []hit
	predicted []byte
	packed    []byte
	streams   [numStreams][]byte
}

var differs freeList[differ]

// minPackBytes is the shortest stream that can outweigh the overhead of a zstd frame.
const minPackBytes = 16

// Delta returns, in buf, a piece that gives plain in terms of the indexed base, or nil if that is no better than
// Encode, or the index is nil. Offset is where plain lies in its own build. If the base's stream gives damaged bytes, the
// piece will not decode.
func (x *Index) Delta(plain []byte, offset int64, buf []byte) []byte {
	if x == nil || looksRandom(plain) && !x.related(plain) {
		return nil
	}
	d := differs.get()
	defer differs.put(d)
	d.hits = x.hits(d.hits[:0], plain, 0, len(plain))
	if len(d.hits) == 0 {
		// No anchor matches. That happens when every entry of a table has changed, and a table seldom moves far, so try
		// the same offset in the base.
		d.hits = append(d.hits, hit{0, offset})
	}
	windows := chooseWindows(d.hits, len(plain), x.base.Manifest.Size())
	var err error
	if d.old, err = x.base.read(windows, d.old); err != nil || len(d.old) == 0 {
		return nil
	}
	d.plain, d.hints = plain, placeHints(d.hints[:0], d.hits, windows)
	defer func() { d.plain = nil }()
	d.align()
	if len(d.copies) == 0 || !d.fillStreams() {
		return nil
	}
	piece := d.pack(buf[:0], x.base.Manifest.ID(), windows)

	// Compare with plain compression only if the delta is large enough for that to have a chance.
	withoutDelta := len(plain)
	if len(piece) > len(plain)/16 {
		d.packed = slices.Grow(d.packed[:0], len(plain))
		withoutDelta = len(Encode(plain, d.packed))
	}
	if !worthwhile(len(piece), withoutDelta) {
		return nil
	}
	return piece
}

// placeHints converts hits from offsets in the base to offsets in the concatenated windows.
func placeHints(hints []copyOp, hits []hit, windows []span) []copyOp {
	for _, h := range hits {
		before := int64(0)
		for _, w := range windows {
			if h.offset >= w.offset && h.offset < w.offset+w.length {
				hints = append(hints, copyOp{at: h.at, from: int(before + h.offset - w.offset)})
				break
			}
			before += w.length
		}
	}
	return hints
}

// fillStreams encodes the copies, applies them as the decoder will, and adds a correction for each byte that is then
// wrong. It returns false if a stream is longer than a decoder accepts.
func (d *differ) fillStreams() bool {
	copies, literals := d.streams[streamCopies][:0], d.streams[streamLiterals][:0]
	at, from := 0, 0
	for _, c := range d.copies {
		skip := c.at - at
		copies = binary.AppendUvarint(copies, uint64(skip))
		copies = binary.AppendUvarint(copies, uint64(c.length))
		copies = binary.AppendVarint(copies, int64(c.from-from-skip))
		literals = append(literals, d.plain[at:c.at]...)
		at, from = c.at+c.length, c.from+c.length
	}
	literals = append(literals, d.plain[at:]...)
	d.predicted = slices.Grow(d.predicted[:0], len(d.plain))[:len(d.plain)]
	assemble(d.predicted, d.old, copies, literals)

	gaps, digits := d.streams[streamGaps][:0], d.streams[streamDigits][:0]
	for at := 0; ; at++ {
		gap := commonPrefix(d.plain[at:], d.predicted[at:])
		at += gap
		if at == len(d.plain) {
			break
		}
		digit := d.plain[at] - d.predicted[at]
		gaps, digits = binary.AppendUvarint(gaps, uint64(gap)), append(digits, digit)
		add(d.predicted[at:], digit)
	}
	d.streams = [...][]byte{streamCopies: copies, streamGaps: gaps, streamDigits: digits, streamLiterals: literals}
	return max(len(copies), len(gaps)) <= len(d.plain)
}

func (d *differ) pack(piece []byte, base string, windows []span) []byte {
	piece = must(hex.AppendDecode(append(piece, codecDelta), []byte(base[:2*baseTagBytes])))
	piece = binary.AppendUvarint(piece, uint64(len(windows)))
	end := int64(0)
	for _, w := range windows {
		piece = binary.AppendUvarint(piece, uint64(w.offset-end))
		piece = binary.AppendUvarint(piece, uint64(w.length))
		end = w.offset + w.length
	}
	for _, stream := range d.streams {
		piece = binary.AppendUvarint(piece, uint64(len(stream)))
		if len(stream) > minPackBytes && !looksRandom(stream) {
			if d.packed = compress(d.packed[:0], stream); len(d.packed) < len(stream) {
				stream = d.packed
			}
		}
		piece = append(binary.AppendUvarint(piece, uint64(len(stream))), stream...)
	}
	return piece
}
