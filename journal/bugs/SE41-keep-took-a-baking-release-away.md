# SE41: `keep` took a baking release from all hosts

**Found by** a tester (a model), in "settings".

**How it showed.** One service went back to its old secret, and another stopped.

**Cause.** It read only the goal's stable releases.

**Fix.** See [the rule for `keep`](../keep-by-content.md). The rollout goes on, with its waves and turns.

**Cost.** Its bake and its deadline begin anew.

**Test.** `state.TestKeepLeadsWhereTheLostOrdersWouldHave`, which plays each story with and without the restore. Also `TestKeepLeavesAnEarlyWaveAndItsTurnsAsTheyAre`.
