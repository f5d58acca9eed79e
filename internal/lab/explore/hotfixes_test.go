package explore

import "testing"

func TestHotfixesBreakNoPromise(t *testing.T) {
	t.Parallel()
	mix, total := Mix{Hotfixes: true}, Counts{}
	for seed := range uint64(4) {
		report := Run(seed, mix, nil)
		for _, violation := range report.Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --with hotfixes --seed %d`", violation, seed)
		}
		for _, violation := range RunDay(DrawDay(seed, mix), nil).Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --days --with hotfixes --shrink --seed %d`", violation, seed)
		}
		total.Add(report.Counts)
	}
	if total[HotfixesShipped] == 0 {
		t.Errorf("the seeds had only %v", total)
	}
}
