package explore

import "testing"

func TestNoSeedBreaksAPromiseOfAStopFirstService(t *testing.T) {
	t.Parallel()
	var total Counts
	for i := range uint64(20) {
		report := Run(FirstStopFirstSeed+i, nil)
		total.Add(report.Counts)
		for _, violation := range report.Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --seed %d`", violation, report.Seed)
		}
	}
	if min(total.StopsFirst, total.Successes, total.Rollbacks) == 0 {
		t.Errorf("the seeds exercised too little: %v", total)
	}
}
