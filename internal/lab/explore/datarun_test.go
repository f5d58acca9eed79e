package explore

import "testing"

func TestDataAndCodeAreBlamedApart(t *testing.T) {
	t.Parallel()
	total := Counts{}
	for seed := range uint64(19) {
		report := Run(seed, Mix{Data: true}, nil)
		for _, violation := range report.Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --with data --seed %d`", violation, seed)
		}
		total.Add(report.Counts)
	}
	for _, what := range []string{Faults, DataReloads, DataRestarts, BadDataBarred, BadCodeBarred, TurnsGiven} {
		if total[what] == 0 {
			t.Errorf("the seeds had no %s", what)
		}
	}
}
