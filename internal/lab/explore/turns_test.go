package explore

import "testing"

func TestNoSeedBreaksAPromiseWhileHostsTakeTurns(t *testing.T) {
	t.Parallel()
	var total Counts
	for i := range uint64(10) {
		report := Run(FirstTurnsSeed+i%2*FirstCanarySeed+i, nil)
		total.Add(report.Counts)
		for _, violation := range report.Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --seed %d`", violation, report.Seed)
		}
	}
	if min(total.Turns, total.Successes, total.Rollbacks) == 0 {
		t.Errorf("the seeds exercised too little: %v", total)
	}
}
