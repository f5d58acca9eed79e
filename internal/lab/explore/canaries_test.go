package explore

import "testing"

func TestNoSeedBreaksAPromiseOfAServiceWithCanaries(t *testing.T) {
	t.Parallel()
	var total Counts
	for i := range uint64(10) {
		for _, seed := range []uint64{FirstCanarySeed + i, FirstRevertSeed + FirstCanarySeed + i} {
			report := Run(seed, nil)
			total.Add(report.Counts)
			for _, violation := range report.Violations {
				t.Errorf("%s; replay with `fleetwave-lab explore --seed %d`", violation, seed)
			}
		}
	}
	if min(total.CanaryPasses, total.CanaryFailures, total.Reverts, total.Successes) == 0 {
		t.Errorf("the seeds exercised too little: %v", total)
	}
}
