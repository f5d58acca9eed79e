# OP67: undoing a running rollout returned to the former data folder

**Found by** a tester (a model), in "operations-4".

**How it showed.** Every host was baking on a new `run.data`. `rollback`, and `keep --recorded` after a restore, exited with 0, and the writes of the bake were gone from view.

**Cause.** Both compared only stable releases.

**Fix.** `rollback`, also of a secret that the rollout has (CO172), is refused once a host has been healthy on the new folder, and so is that `keep` if the goal has a wave on it.

An `abort`, a verdict, a deadline and a `ship` that overtakes it still take hosts back, and their writes stay in the new folder. A rollout must be able to end, and two histories look the same: the folder's name was mistyped, so that
programs are healthy on an empty one, or the move was meant. Leaving those hosts [ahead](SE1-a-rollback-brought-the-old-secret-back.md#the-early-wave) on the new folder was considered, and not built.
It would keep the first history's hosts empty, and open a folder of a new format with the old build.

**Cost.** The way out of such a rollout is `abort`, which bars nothing.

**Test.** `state.TestARollbackDoesNotUndoAMoveOfDataThatHostsHaveServedWith`, `state.TestTheRollbackOfASecretDoesNotUndoARunningMoveOfData`, `state.TestKeepingTheRecordDoesNotUndoALostRolloutsMoveOfData`. `knownbugs/run OP67` shows what is left.
