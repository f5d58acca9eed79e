package explore

import (
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/day"
)

func TestPinsBreakNoPromise(t *testing.T) {
	t.Parallel()
	total := Counts{}
	for seed := range uint64(4) {
		report := Run(seed, Mix{Pins: true}, nil)
		for _, violation := range report.Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --with pins --seed %d`", violation, seed)
		}
		total.Add(report.Counts)
	}
	if total[HostsPinned] == 0 {
		t.Errorf("the seeds had only %v", total)
	}
}

func TestNoDayWithPinsBeliesWhatOperatorsWereTold(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		for _, violation := range RunDay(day.Draw(seed).WithPins(), nil).Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --days --with pins --shrink --seed %d`", violation, seed)
		}
	}
}
