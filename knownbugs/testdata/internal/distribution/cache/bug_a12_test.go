package cache

import (
	"path/filepath"
	"testing"
)

func TestBugA12TwoBadBlocksInAnOldBuildTakeBothGoodOnes(t *testing.T) {
	builds := relinks(t, 4, 16)
	d := open(t, t.TempDir(), withMemory(t))
	fetchChain(t, d, builds)
	for _, offset := range []int64{3*chunk + 5, 7*chunk + 5} {
		flip(t, filepath.Join(d.dir, builds[0].Manifest.ID(), "tree/server"), offset)
	}
	d = open(t, d.dir, withMemory(t)) // A reboot empties the memory.
	fallback, stable := get(t, d, builds[2]).Verify(t.Context()), get(t, d, builds[3]).Verify(t.Context())
	if fallback != nil && stable != nil {
		t.Errorf("neither good build can run: %v, and %v", stable, fallback)
	}
}
