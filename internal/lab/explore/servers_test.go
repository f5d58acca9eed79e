package explore

import "testing"

func TestSlowServersBreakNoPromise(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		for _, violation := range Run(seed, Mix{SlowServers: true}, nil).Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --with slow-servers --seed %d`", violation, seed)
		}
	}
}
