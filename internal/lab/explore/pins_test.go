package explore

import "testing"

func TestPinsKeepThePromises(t *testing.T) {
	t.Parallel()
	total := Counts{}
	for seed := range uint64(4) {
		report := Run(seed, Mix{Pins: true}, nil)
		for _, violation := range report.Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --with pins --seed %d`", violation, seed)
		}
		total.Add(report.Counts)
	}
	if total[PinWaves] == 0 {
		t.Errorf("the seeds had only %v", total)
	}
}
