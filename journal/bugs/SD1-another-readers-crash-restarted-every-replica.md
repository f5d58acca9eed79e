# SD1. Another reader's crash restarted every replica at once

**Found by** a tester (a model), on real processes.

**How it showed.** Three healthy replicas stopped within 0.2 s, under `min_healthy: {shard: 2}`.

**Cause.** A host that gave up on new data took the restart of its other readers to have had a turn.

**Fix.** Only the first activation for an assignment has a turn. For any other, the host asks for one. The deadline of a rollback of the data still outranks the bounds. See [one budget of turns](../one-budget-of-turns.md).

**Cost.** A healthy reader stays on suspect data until its turn, and each such turn costs two goals and a pause of a few seconds. The second look at bad data waits for a turn, so the verdict can come later.

**Test.** `TestAnotherReadersCrashRestartsReplicasInTurn` in internal/lab/explore.
