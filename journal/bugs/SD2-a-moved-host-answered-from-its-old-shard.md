# SD2. A moved host answered for its new shard from the old shard's data

**Found by** a tester (a model), on real processes.

**How it showed.** `endpoints` listed it under the new shard at once, and a drain then stopped both true replicas there.

**Cause.** Listing and counting went by the label on record, and nothing asked what the program had.

**Fix.** The label's command records the host as moved, if the label chooses any of the program's data or variables. Until the host says that its program follows its labels, it is neither counted nor listed under that label. A service with shards is restarted for new variables, in a turn. See [one budget of turns](../one-budget-of-turns.md).

**Cost.** Such a label changes the service's goal twice. A service without shards is not listed under the new label until its next start.

**Test.** `TestMovedHostsCountForTheirNewShardOnlyWithItsIndex` in internal/lab/explore, `TestOnlyALabelOnWhichTheProgramDependsMovesAHost` in internal/control/state, and `moved.txtar`.
