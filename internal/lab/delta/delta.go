// Package delta measures how much of one real build must be sent to a host that holds another.
package delta

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

// Result is what Compare found. Times are summed over all cores.
type Result struct {
	Size, Sent, ZstdOnly      int64 // Sent and ZstdOnly include the manifest
	Chunks, ChunkBytes        int
	Reused, Deltas            int // the other chunks go as zstd or plain
	Index, Encoding, Decoding time.Duration
	Warnings                  []string
}

// Report is the command `fleetwave-lab delta OLD NEW`.
func Report(w io.Writer, oldPath, newPath string) error {
	r, err := Compare(oldPath, newPath)
	if err != nil {
		return err
	}
	percent := func(n int64) float64 { return 100 * float64(n) / float64(max(r.Size, 1)) }
	rate := func(d time.Duration) float64 { return float64(r.Size) / 1e6 / d.Seconds() }
	fmt.Fprintf(w, "%.1f MB in %d chunks of %d KiB: %d reused, %d as deltas, %d as zstd or plain\n",
		float64(r.Size)/1e6, r.Chunks, r.ChunkBytes>>10, r.Reused, r.Deltas, r.Chunks-r.Reused-r.Deltas)
	fmt.Fprintf(w, "MB/s per core: index %.0f, encode %.0f, decode and hash %.0f\n",
		rate(r.Index), rate(r.Encoding), rate(r.Decoding))
	for _, warning := range r.Warnings {
		fmt.Fprintln(w, "warning:", warning)
	}
	_, err = fmt.Fprintf(w, "sent %.2f%% (%d bytes; %.2f%% without the base); every piece was decoded and compared\n",
		percent(r.Sent), r.Sent, percent(r.ZstdOnly))
	return err
}

// Compare encodes the file or tree at newPath against the one at oldPath, as a store would. It decodes every piece
// as a host would, and fails if one differs from its chunk.
func Compare(oldPath, newPath string) (Result, error) {
	old, err := artifact.Cut(oldPath)
	if err != nil {
		return Result{}, err
	}
	next, err := artifact.Cut(newPath)
	if err != nil {
		return Result{}, err
	}
	base, m := artifact.Base{Manifest: old.Manifest, Stream: old}, next.Manifest
	began := time.Now()
	index, err := artifact.NewIndex(base, 1)
	if err != nil {
		return Result{}, err
	}
	r := Result{
		Size: m.Size(), Sent: int64(len(m.Bytes())), ZstdOnly: int64(len(m.Bytes())),
		Chunks: m.NumChunks(), ChunkBytes: m.ChunkBytes(), Index: time.Since(began), Warnings: next.Warnings(),
	}
	held := map[artifact.Hash]bool{}
	for i := range old.Manifest.NumChunks() {
		held[old.Manifest.ChunkHash(i)] = true
	}
	var mu sync.Mutex
	err = m.EachChunk(runtime.GOMAXPROCS(0), func(i int, buf []byte) error {
		plain, err := next.ReadChunk(i, buf)
		if err != nil {
			return err
		}
		var t trip
		if !held[m.ChunkHash(i)] {
			t, err = send(m, i, plain, index, base)
		}
		alone := len(artifact.Encode(plain, nil))
		mu.Lock()
		defer mu.Unlock()
		r.Sent, r.ZstdOnly = r.Sent+int64(t.length), r.ZstdOnly+int64(alone)
		r.Encoding, r.Decoding = r.Encoding+t.encoding, r.Decoding+t.decoding
		if t.length == 0 {
			r.Reused++
		} else if t.delta {
			r.Deltas++
		}
		return err
	})
	return r, err
}

// trip is one chunk's way from a store to a host.
type trip struct {
	length             int
	delta              bool
	encoding, decoding time.Duration
}

func send(m *artifact.Manifest, i int, plain []byte, index *artifact.Index, base artifact.Base) (t trip, err error) {
	decoded := bytes.Repeat([]byte{0xa5}, len(plain))
	began := time.Now()
	piece := index.Delta(plain, m.ChunkOffset(i), nil)
	if t.delta = piece != nil; !t.delta {
		piece = artifact.Encode(plain, nil)
	}
	t.length, t.encoding = len(piece), time.Since(began)
	if t.delta {
		decoded, err = m.DecodeDelta(i, piece, decoded, base)
	} else {
		decoded, err = m.Decode(i, piece, decoded)
	}
	t.decoding = time.Since(began) - t.encoding
	if err == nil && !bytes.Equal(decoded, plain) {
		err = fmt.Errorf("chunk %d decoded to other bytes", i)
	}
	return t, err
}
