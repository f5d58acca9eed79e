package explore

import "testing"

func TestProbesAndHedgesBreakNoPromise(t *testing.T) {
	t.Parallel()
	probes := 0
	for seed := range uint64(3) {
		report := Run(seed, Mix{SlowBuilds: true}, nil)
		for _, violation := range report.Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --with slow-builds --seed %d`", violation, seed)
		}
		probes += report.Counts[Probes]
	}
	if probes == 0 {
		t.Error("no probe was built")
	}
}
