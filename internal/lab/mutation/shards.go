package mutation

var withShards = []string{"explore", "--with", "shards", "--without", "stages", "--seeds", "12"}

// shardBugs has a bug for each rule that keeps a shard up.
var shardBugs = []Bug{
	{
		Name: "stop-the-last-replica", Promise: "P3", What: "a turn is given whatever has become of the shard's other replicas",
		Edits: []Edit{
			{"internal/control/rollout/budget.go", "case b.keptBeside(host, label) == 0:", "case true:"},
			{"internal/control/rollout/witnesses.go", "if keep == 0 {", "if true {"},
		},
		Check: withShards,
	},
	{
		Name: "turns-end-with-the-success", Promise: "P3", What: "the hosts that a success has done without switch at once",
		Edits: []Edit{
			{"internal/control/track/rollouts.go", "tr.deferMissing(r, proven)", ""},
			{"internal/control/rollout/deferrals.go", "c.deferred = roaring.AndNot(last, drained)", ""},
		},
		Check: withShards,
	},
	{
		Name: "stop-without-the-lead", Promise: "P3", What: "a program is stopped as soon as its readiness path fails",
		Edits: []Edit{{"internal/host/reconcile/advertise.go", "&& !m.reached(leadEnds(p))", "&& false"}},
		Check: withShards,
	},
}

func init() { Bugs = append(Bugs, shardBugs...) }
