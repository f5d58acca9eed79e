# CL1: `rollback --each` barred sound data in other shards

**Found by** a tester (a model).

**How it showed.** In a family with stages, one shard got new data. `rollback --each` also rolled every other shard back, and barred its data.

**Cause.** Two rollouts counted as one shipment if their `BegunFleetMs` were equal, and a later stage's rollout has zero there.

**Fix.** The release names its shipment: see [a shipment has an id](../a-shipment-has-an-id.md).

**Cost.** A family's goals are about 45 bytes larger for each release.

**Test.** `TestARollbackOfAFamilyUndoesItsLastShipmentAndNoMore`, and the script.
