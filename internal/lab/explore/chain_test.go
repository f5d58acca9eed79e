package explore

import "testing"

func TestServicesKeepTheirOrderAndNoMigrationRunsTwice(t *testing.T) {
	t.Parallel()
	total := Counts{}
	for seed := range uint64(2) {
		report := Run(seed, Mix{Order: true}, nil)
		for _, violation := range report.Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --with order --seed %d`", violation, seed)
		}
		total.Add(report.Counts)
	}
	if total[SingleRuns] == 0 || total[FollowedRollbacks] == 0 {
		t.Errorf("the seeds had only %v", total)
	}
}
