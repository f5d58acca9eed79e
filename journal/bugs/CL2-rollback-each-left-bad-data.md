# CL2: `rollback --each` left shards on the bad data

**Found by** a tester (a model).

**How it showed.** After `ship --each` had been run twice, `rollback --each` undid only the second run, which had changed little or nothing, and exited with 0.

**Cause.** The command looked only at each shard's newest rollout.

**Fix.** A repeat continues the shipment, and a shard is judged by the build that it runs: see [a shipment has an id](../a-shipment-has-an-id.md).

**Cost.** None.

**Test.** `TestARollbackOfAFamilyUndoesItsLastShipmentAndNoMore`, and the script.
