package cache

import (
	"os"
	"testing"
)

func TestBugX201ABaseThatIsLostWhileTheHostIsOffTakesBothGoodBuilds(t *testing.T) {
	builds := relinks(t, 4, 4)
	d := open(t, t.TempDir(), withMemory(t))
	fetchChain(t, d, builds)
	check(t, os.RemoveAll(d.peek(builds[0].Manifest.ID()).files.tree.dir))

	d = open(t, d.dir, withMemory(t)) // A reboot empties the memory.
	previous, newest := get(t, d, builds[2]).Verify(t.Context()), get(t, d, builds[3]).Verify(t.Context())
	if previous != nil && newest != nil {
		t.Errorf("neither good build can start: %v; %v", previous, newest)
	}
}
