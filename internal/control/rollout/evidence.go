package rollout

import (
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"
)

// flakyOneIn says that one host in this many may fail without the build being blamed, as long as it recovers or a
// success can do without it.
const flakyOneIn = 20

// evidence records on which hosts a build has failed, and whether the stable build does better on them.
type evidence struct {
	// The hosts on which the build has failed: at least once, more than once, and so often that the host stopped trying it.
	failed, failedAgain, gaveUp *roaring.Bitmap
	// recovered are the failed hosts that have since been healthy on either build. The others may be unable to run
	// anything. If there is no stable build, every failed host counts as recovered.
	recovered *roaring.Bitmap
	// stableFails are the hosts on which the stable build keeps failing too.
	stableFails *roaring.Bitmap
}

func newEvidence() evidence {
	return evidence{
		failed: roaring.New(), failedAgain: roaring.New(), gaveUp: roaring.New(),
		recovered: roaring.New(), stableFails: roaring.New(),
	}
}

// A group gives the size of the set of hosts that the evidence is about: how many there are, how many have been assigned
// the build so far, and how many a success can do without.
type group struct{ hosts, assigned, spare int }

// blame returns why the build is bad, and the hosts that show it. The reason is empty if the evidence is not enough.
//
// A witness is a host on which the build fails and the stable build does not. One witness could be an accident, so blame
// takes two or, in a group of one host, two failures.
func (e evidence) blame(g group) (why string, witnesses *roaring.Bitmap) {
	witnesses = roaring.AndNot(e.recovered, e.stableFails)
	gaveUp := roaring.And(witnesses, e.gaveUp)
	switch {
	case g.hosts == 1 && (witnesses.Intersects(e.failedAgain) || !gaveUp.IsEmpty()):
		return "the build keeps failing on the only host", witnesses
	case count(witnesses) < 2:
		return "", nil
	case count(witnesses) > g.assigned/flakyOneIn:
		return fmt.Sprintf("the build failed on %d of the %d hosts told to run it", count(witnesses), g.assigned), witnesses
	case count(gaveUp) > g.spare:
		return fmt.Sprintf("the build failed on %d hosts and %d gave up on it, which is too many for a success",
			count(witnesses), count(gaveUp)), gaveUp
	}
	return "", nil
}
