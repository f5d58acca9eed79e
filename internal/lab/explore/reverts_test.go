package explore

import "testing"

func TestNoSeedBreaksAPromiseOfAServiceThatReverts(t *testing.T) {
	t.Parallel()
	var total Counts
	for i := range uint64(20) {
		report := Run(FirstRevertSeed+i, nil)
		total.Add(report.Counts)
		for _, violation := range report.Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --seed %d`", violation, report.Seed)
		}
	}
	if min(total.Reverts, total.Successes, total.Rollbacks) == 0 {
		t.Errorf("the seeds exercised too little: %v", total)
	}
}

// In this seed an operator overtakes a rollout with a build that has shipped before, and that a trial build happens to equal.
func TestAShipOfABuildThatEqualsATrialBuildWaitsForPermits(t *testing.T) {
	t.Parallel()
	const seed = 750101857
	for _, violation := range Run(seed, nil).Violations {
		t.Errorf("%s; replay with `fleetwave-lab explore --seed %d`", violation, seed)
	}
}
