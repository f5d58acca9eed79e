package rollout_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestEveryWaveThatFollowsABakeIsForetold(t *testing.T) {
	r := newRig(t, 600, threeWaves())
	var heard []*api.Forewarning
	var opensAt time.Duration
	r.forewarned = func(f *api.Forewarning) { heard, opensAt = append(heard, f), r.Time+fleet.Millis(f.OpensInMs) }
	r.mergeAndBuild("c1")
	r.runUntil("a wave", func() bool { return len(r.Svc().Running().GetWaves()) > 0 })
	r.mergeAndBuild("c2")

	assigned := func() *roaring.Bitmap {
		if r.Svc().Goal.LastWave {
			return r.AllHosts()
		}
		return state.Hosts(r.Svc().WaveHosts)
	}
	for i, next := range []struct{ seq, waves int }{{1, 2}, {1, 3}, {2, 1}} {
		before := assigned()
		if next.waves == 1 {
			before = roaring.New()
		}
		// One that turns out not to hold the build displaces nobody else.
		r.runUntil("a forewarning", func() bool { return len(heard) > i })
		foretold, most := state.Hosts(heard[i].Hosts), 0
		if i == 0 {
			r.hosts[foretold.Minimum()-1].slow, most = true, 1
		}
		r.runUntil("the next wave", func() bool {
			return r.Svc().Running().GetToSeq() == uint64(next.seq) && len(r.Svc().Running().Waves) == next.waves
		})
		unwarned := roaring.AndNot(roaring.AndNot(assigned(), before), foretold)
		if len(heard) != i+1 || heard[i].Build != r.Svc().Running().Release.Build || int(unwarned.GetCardinality()) > most ||
			(r.Time-opensAt).Abs() > 3*step {
			t.Errorf("wave %v opened %v later than said, after %d forewarnings, and unannounced for %v",
				next, r.Time-opensAt, len(heard), unwarned)
		}
	}
}
