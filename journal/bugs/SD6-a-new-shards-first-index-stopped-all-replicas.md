# SD6. A new shard's first index stopped all of its replicas at once

**Found by** a tester (a model), on real processes.

**How it showed.** Two hosts that had been given a new shard stopped in the same instant. Until the index was shipped, neither could have started again.

**Cause.** A first rollout has no turns, and a host took any change of data to have had one. A label was accepted if the new shard's service merely existed.

**Fix.** A host asks for a turn before it restarts a program for another shard's data. A label is refused while the new shard has no data, which can now be shipped before the shard has hosts. To let the host keep its old data was rejected: it no longer gets that service's goals, so it could start a version that has been rolled back. See [one budget of turns](../one-budget-of-turns.md).

**Cost.** Hosts that are moved together take turns. To split a shard, users must ship before they label.

**Test.** `TestHostsThatAreMovedTogetherRestartInTurn` in internal/lab/explore, `TestDataLeavesAHostOnlyAfterItsReader` in internal/control/state, and `moved.txtar`.
