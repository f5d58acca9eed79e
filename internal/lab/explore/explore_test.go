package explore

import "testing"

func TestNoSeedBreaksAPromise(t *testing.T) {
	seeds := uint64(60)
	if testing.Short() {
		seeds = 10
	}
	var total Counts
	for seed := range seeds {
		report := Run(seed, nil)
		total.Add(report.Counts)
		for _, violation := range report.Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --seed %d`", violation, seed)
		}
	}
	if min(total.Successes, total.Rollbacks, total.Withdrawals, total.Elections, total.Faults) == 0 {
		t.Errorf("the seeds exercised too little: %v", total)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(5) {
		if first, second := Run(seed, nil), Run(seed, nil); first.Digest != second.Digest {
			t.Errorf("seed %d gave the digests %x and %x", seed, first.Digest, second.Digest)
		}
	}
}
