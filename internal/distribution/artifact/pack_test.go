package artifact

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
)

// treeManifest describes a tree of 40,000 files, whose chunks have arbitrary hashes. The file named changed is longer.
func treeManifest(t testing.TB, changed int) *Manifest {
	rng := rand.NewChaCha8([32]byte{})
	files := make([]File, 40_000)
	for i := range files {
		files[i] = File{Path: fmt.Sprintf("%05d-%x.js", i, rng.Uint64()), Size: int64(rng.Uint64() % 5000)}
	}
	files[changed].Size += 200
	l, _ := newLayout(files, MaxChunkBytes, 1000)
	hashes := make([]byte, l.NumChunks()*len(Hash{}))
	rng.Read(hashes)
	m, err := ParseManifest(append(appendHeader(nil, files, MaxChunkBytes), hashes...))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestAManifestTravelsAsADelta(t *testing.T) {
	old, next := treeManifest(t, 100), treeManifest(t, 30_000)
	for base, most := range map[*Manifest]int{old: 1000, nil: len(next.Bytes()) * 2 / 3} {
		packed := next.Pack(base)
		got, err := UnpackManifestOf(next.ID(), packed, base)
		if err != nil || !bytes.Equal(got.Bytes(), next.Bytes()) || len(packed) > most {
			t.Errorf("%d bytes were packed into %d, want at most %d (error %v)", len(next.Bytes()), len(packed), most, err)
		}
	}
	if _, err := UnpackManifestOf(next.ID(), next.Pack(old), nil); !errors.Is(err, ErrNoBase) {
		t.Errorf("without the base: %v", err)
	}
	if _, err := UnpackManifestOf(old.ID(), next.Pack(old), old); !errors.Is(err, ErrOtherBuild) {
		t.Errorf("under another name: %v", err)
	}
}

func FuzzUnpackManifest(f *testing.F) {
	old, next := treeManifest(f, 100), treeManifest(f, 30_000)
	f.Add(next.Pack(old))
	f.Fuzz(func(t *testing.T, packed []byte) {
		if m, err := UnpackManifestOf(next.ID(), packed, old); err == nil && !bytes.Equal(m.Bytes(), next.Bytes()) {
			t.Fatal("wrong bytes were accepted")
		}
	})
}
