package program

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const (
	maxInsertBytes = 256
	blockBytes     = 256 << 10
)

// Payloads are streams, so that 10 GB costs no more memory than 10 MB.

// noise is endless random bytes.
type noise struct{ cipher.Stream }

func newNoise(key string, edit int) noise {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s/%d", key, edit))
	block, _ := aes.NewCipher(sum[:16])
	return noise{cipher.NewCTR(block, sum[16:])}
}

func (n noise) Read(p []byte) (int, error) {
	clear(p)
	n.XORKeyStream(p, p)
	return len(p), nil
}

// skip is a reader that returns nothing, but discards bytes of another reader when it is read. It makes a gap in an
// io.MultiReader.
type skip struct {
	from  io.Reader
	bytes int64
}

func (s skip) Read([]byte) (int, error) {
	if _, err := io.CopyN(io.Discard, s.from, s.bytes); err != nil {
		return 0, err
	}
	return 0, io.EOF
}

// An edit is a change to a payload's stream.
type edit struct {
	// relinker is nil unless the edit is a relink, which comes before the spots.
	relinker *relinker
	spots    []spot
	fresh    noise
}

// A spot replaces the bytes from start until end with as many fresh ones, and inserts some more.
type spot struct{ start, end, inserted int64 }

// drawEdit returns the edit with the number n, given where the payload's files end before it.
func (p Payload) drawEdit(n int, c scenario.Content, ends []int64) edit {
	rng, size := rand.New(rand.NewPCG(p.Seed, uint64(n))), ends[len(ends)-1]
	e := edit{fresh: newNoise(p.Key, n)}
	if c.Files > 0 {
		for _, file := range slices.Sorted(slices.Values(rng.Perm(len(ends))[:c.Files])) {
			s := spot{end: ends[file]}
			if file > 0 {
				s.start = ends[file-1]
			}
			e.spots = append(e.spots, s)
		}
		return e
	}
	if c.Kind == scenario.Relink {
		e.relinker = &relinker{stride: c.EveryBytes, raise: 8 * (1 + rng.Uint32N(31)), rng: rand.NewPCG(rng.Uint64(), 0)}
	}
	each := int64(float64(size) * c.Percent / 100 / float64(c.Spots))
	// The positions are drawn among the bytes that are kept, so the edited spots cannot overlap.
	keptBefore := make([]int64, c.Spots)
	for i := range keptBefore {
		keptBefore[i] = rng.Int64N(size - each*int64(c.Spots) + 1)
	}
	slices.Sort(keptBefore)
	for i, kept := range keptBefore {
		start := kept + int64(i)*each
		s := spot{start: start, end: start + each}
		if c.Shifts {
			s.inserted = 1 + rng.Int64N(maxInsertBytes)
		}
		e.spots = append(e.spots, s)
	}
	return e
}

func (e edit) apply(old io.Reader) io.Reader {
	if e.relinker != nil {
		e.relinker.from, old = old, e.relinker
	}
	var parts []io.Reader
	var at int64
	for _, s := range e.spots {
		replaced := s.end - s.start
		parts = append(parts, io.LimitReader(old, s.start-at), skip{old, replaced}, io.LimitReader(e.fresh, replaced+s.inserted))
		at = s.end
	}
	return io.MultiReader(append(parts, old)...)
}

// endsAfter returns where the files end after the edit. Inserted bytes go to the file in which their spot ends.
func (e edit) endsAfter(ends []int64) []int64 {
	after, spots := make([]int64, len(ends)), e.spots
	var inserted int64
	for i, end := range ends {
		for ; len(spots) > 0 && spots[0].end <= end; spots = spots[1:] {
			inserted += spots[0].inserted
		}
		after[i] = end + inserted
	}
	return after
}

// A relinker imitates shifted addresses by incrementing one word in every stride. It picks the word at random, because a
// regular pattern would compress far better than real code does.
type relinker struct {
	from   io.Reader
	stride int
	raise  uint32
	rng    *rand.PCG

	block, unread []byte
}

func (r *relinker) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.block == nil {
			r.block = make([]byte, (blockBytes/r.stride+1)*r.stride)
		}
		n, err := io.ReadFull(r.from, r.block)
		if n == 0 || err != nil && err != io.ErrUnexpectedEOF {
			return 0, err
		}
		r.unread = r.block[:n]
		for at := 0; at+r.stride <= n; at += r.stride {
			word := r.block[at+4*int((r.rng.Uint64()>>32)*uint64(r.stride/4)>>32):]
			binary.LittleEndian.PutUint32(word, binary.LittleEndian.Uint32(word)+r.raise)
		}
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
