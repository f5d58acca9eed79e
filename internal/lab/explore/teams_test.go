package explore

import "testing"

func TestVariablesAndFreezesOfTheFleetDoAsOperatorsWereTold(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		for _, violation := range RunDay(DrawDay(seed, Mix{Teams: true}), nil).Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --days --with teams --shrink --seed %d`", violation, seed)
		}
	}
}
