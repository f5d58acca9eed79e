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

// edit applies the payload's nth edit, from 1, to a stream of the given size.
func (p Payload) edit(n int, c scenario.Content, old io.Reader, size int64) (io.Reader, int64) {
	rng, fresh := rand.New(rand.NewPCG(p.Seed, uint64(n))), newNoise(p.Key, n)
	if c.Kind == scenario.Relink {
		old = &relinker{from: old, stride: c.EveryBytes, raise: 8 * (1 + rng.Uint32N(31)), rng: rand.NewPCG(rng.Uint64(), 0)}
	}
	each := int64(float64(size) * c.Percent / 100 / float64(c.Spots))
	// The positions are drawn among the bytes that are kept, so the edited spots cannot overlap.
	keptBefore := make([]int64, c.Spots)
	for i := range keptBefore {
		keptBefore[i] = rng.Int64N(size - each*int64(c.Spots) + 1)
	}
	slices.Sort(keptBefore)
	var parts []io.Reader
	var kept int64
	for _, k := range keptBefore {
		var inserted int64
		if c.Shifts {
			inserted = 1 + rng.Int64N(maxInsertBytes)
		}
		parts = append(parts, io.LimitReader(old, k-kept), skip{old, each}, io.LimitReader(fresh, each+inserted))
		kept, size = k, size+inserted
	}
	return io.MultiReader(append(parts, old)...), size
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
