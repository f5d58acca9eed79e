package explore

import "testing"

func TestNoShardLosesItsLastReplica(t *testing.T) {
	t.Parallel()
	total := Counts{}
	for seed := range uint64(2) {
		report := Run(seed, Mix{Shards: true, Stages: false}, nil)
		for _, violation := range report.Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --with shards --without stages --seed %d`", violation, seed)
		}
		total.Add(report.Counts)
	}
	if total[ReplicasStopped] == 0 || total[Drains] == 0 {
		t.Errorf("the seeds had only %v", total)
	}
}

func TestNoDayWithDrainsBeliesWhatOperatorsWereTold(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		for _, violation := range RunDay(DrawDay(seed, Mix{Shards: true}), nil).Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --days --with shards --shrink --seed %d`", violation, seed)
		}
	}
}
