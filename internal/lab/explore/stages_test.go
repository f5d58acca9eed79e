package explore

import "testing"

func TestNoSeedBreaksAPromiseOfAServiceWithStages(t *testing.T) {
	t.Parallel()
	var total Counts
	for i := range uint64(4) {
		for _, others := range []uint64{0, FirstRevertSeed, FirstCanarySeed, FirstTurnsSeed} {
			seed := FirstStageSeed + others + i
			report := Run(seed, nil)
			total.Add(report.Counts)
			for _, violation := range report.Violations {
				t.Errorf("%s; replay with `fleetwave-lab explore --seed %d`", violation, seed)
			}
		}
	}
	if min(total.StageEntries, total.LateVerdicts, total.Withdrawals) == 0 {
		t.Errorf("the seeds exercised too little: %v", total)
	}
}

// In these seeds a success is committed more than a second after it was proposed, and a soak of two seconds follows it.
func TestASoakCountsFromWhenTheSuccessWasCommitted(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{875050119, 875050305} {
		for _, violation := range Run(seed, nil).Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --seed %d`", violation, seed)
		}
	}
}
