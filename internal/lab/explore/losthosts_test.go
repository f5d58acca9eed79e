package explore

import "testing"

func TestHostsRebootAndAreLostOrSlow(t *testing.T) {
	t.Parallel()
	total := Counts{}
	for seed := range uint64(2) {
		report := Run(seed, Mix{LostHosts: true}, nil)
		for _, violation := range report.Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --with lost-hosts --seed %d`", violation, seed)
		}
		total.Add(report.Counts)
	}
	if total[PartialSuccesses] == 0 {
		t.Errorf("the seeds had only %v", total)
	}
}
