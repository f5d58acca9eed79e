# OU5: after a restore, `rollback --each` barred sound shards

**Found by** a tester (a model).

**How it showed.** Two shards had got data separately since the backup. After `keep`, both went back.

**Cause.** Rollouts that `keep` rebuilds from goals all had the same `BegunFleetMs`, zero.

**Fix.** Goals carry the shipment and its number: see [a shipment has an id](../a-shipment-has-an-id.md). If a lost release has none, because version 0.5.0 shipped it, `--each` is refused and names the command for one shard.

**Cost.** None.

**Test.** `TestAGoalCarriesTheShipment`, and the script.
