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
