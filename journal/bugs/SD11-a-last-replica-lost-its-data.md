# SD11. A last replica that waited to drain lost its data

**Found by** a tester (a model), on real processes.

**How it showed.** After one crash it missed a rollback of its flags, and after a second it could not start.

**Cause.** Data was drained wherever no reader was serving at that moment, and nothing gave it back. A replica that had crashed twice was also taken for hopeless, and drained while it restarted.

**Fix.** Data is drained only where every reader has had its turn and has stopped, and is undrained wherever one has not. A replica that may yet come up is drained only if its shard can spare it. See [one budget of turns](../one-budget-of-turns.md).

**Cost.** None.

**Test.** `TestALastReplicaThatWaitsToDrainKeepsItsData` in internal/lab/explore.
