// Package delta measures how much of one real build must be sent to a host that holds another.
package delta

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// Result is what Compare found. Times are processor time, summed over all cores.
type Result struct {
	Size, Sent, ZstdOnly      int64 // Sent and ZstdOnly include the manifest
	Chunks                    int
	Reused, Deltas            int // the other chunks go as zstd or plain
	Index, Encoding, Decoding time.Duration
	Warnings                  []string
}

const heading = "      MB   sent %  zstd alone %  CPU s/GB: index  encode  decode and hash  against\n"

// Report is the command `fleetwave-lab delta OLD... NEW`. It prints a row for each old program.
func Report(w io.Writer, oldPaths []string, newPath string) error {
	fmt.Fprint(w, heading)
	for _, oldPath := range oldPaths {
		if err := reportRow(w, filepath.Base(oldPath), oldPath, newPath); err != nil {
			return err
		}
	}
	return nil
}

// ReportRelinks is Report for the everyday commits of the lab's scenarios. It prints a row for each distance between a build
// and its base, in commits, and needs room for two builds in the folder for temporary files.
func ReportRelinks(w io.Writer, sizeBytes int64, distances []int) error {
	dir, err := os.MkdirTemp("", "relinks")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	commit := scenario.Content{Kind: scenario.Relink, Percent: 0.5, Spots: 20, EveryBytes: 256, Shifts: true}
	recipe := program.Recipe{Payload: program.NewPayload(sizeBytes, 1)}
	oldPath, newPath, cache := filepath.Join(dir, "old"), filepath.Join(dir, "new"), filepath.Join(dir, "cache")
	if _, err := recipe.Make(oldPath, cache); err != nil {
		return err
	}
	fmt.Fprint(w, heading)
	for _, distance := range slices.Sorted(slices.Values(distances)) {
		for len(recipe.Payload.AllEdits()) < distance {
			recipe.Payload = recipe.Payload.Next(commit)
		}
		if _, err := recipe.Make(newPath, cache); err != nil {
			return err
		}
		if err := reportRow(w, fmt.Sprintf("a base at distance %d", distance), oldPath, newPath); err != nil {
			return err
		}
	}
	return nil
}

func reportRow(w io.Writer, name, oldPath, newPath string) error {
	r, err := Compare(oldPath, newPath)
	if err != nil {
		return err
	}
	size := float64(max(r.Size, 1))
	perGB := func(d time.Duration) float64 { return d.Seconds() / (size / 1e9) }
	_, err = fmt.Fprintf(w, "%8.1f %8.3f %13.1f %16.2f %7.2f %16.2f  %s\n", size/1e6, 100*float64(r.Sent)/size,
		100*float64(r.ZstdOnly)/size, perGB(r.Index), perGB(r.Encoding), perGB(r.Decoding), name)
	for _, warning := range r.Warnings {
		fmt.Fprintln(w, "warning:", warning)
	}
	return err
}

// cpuTime runs f, and returns the processor time that it took, which depends little on what else the machine is doing.
func cpuTime(f func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := readClock(unix.CLOCK_THREAD_CPUTIME_ID)
	f()
	return readClock(unix.CLOCK_THREAD_CPUTIME_ID) - began
}

func readClock(id int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(id, &now) // Linux always has the clocks of processor time.
	return time.Duration(now.Nano())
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
	began := readClock(unix.CLOCK_PROCESS_CPUTIME_ID)
	index, err := artifact.NewIndex(base, 1)
	indexing := readClock(unix.CLOCK_PROCESS_CPUTIME_ID) - began
	if err != nil {
		return Result{}, err
	}
	r := Result{
		Size: m.Size(), Sent: int64(len(m.Bytes())), ZstdOnly: int64(len(m.Bytes())),
		Chunks: m.NumChunks(), Index: indexing, Warnings: next.Warnings(),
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
	piece, decoded := bytes.Repeat([]byte{0xa5}, len(plain)), bytes.Repeat([]byte{0xa5}, len(plain))
	t.encoding = cpuTime(func() {
		if delta := index.Delta(plain, m.ChunkOffset(i), piece); delta != nil {
			piece, t.delta = delta, true
		} else {
			piece = artifact.Encode(plain, piece)
		}
	})
	t.length = len(piece)
	t.decoding = cpuTime(func() {
		if t.delta {
			decoded, err = m.DecodeDelta(i, piece, decoded, base)
		} else {
			decoded, err = m.Decode(i, piece, decoded)
		}
	})
	if err == nil && !bytes.Equal(decoded, plain) {
		err = fmt.Errorf("chunk %d decoded to other bytes", i)
	}
	return t, err
}
