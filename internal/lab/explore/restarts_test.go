package explore

import (
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/day"
)

func TestRestartsBreakNoPromise(t *testing.T) {
	t.Parallel()
	total := Counts{}
	for seed := range uint64(4) {
		report := Run(seed, Mix{Restarts: true}, nil)
		for _, violation := range report.Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --with restarts --seed %d`", violation, seed)
		}
		total.Add(report.Counts)
	}
	if total[RestartsDone] == 0 {
		t.Errorf("the seeds had only %v", total)
	}
}

func TestNoDayWithRestartsBeliesWhatOperatorsWereTold(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		for _, violation := range RunDay(day.Draw(seed).WithRestarts(), nil).Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --days --with restarts --shrink --seed %d`", violation, seed)
		}
	}
}
