# CO20: A new leader without stores left a host on a barred build

**Found by** a tester (a model), in "core".

**How it showed.** A host that had missed a rollback returned while the former leader and the stores were down. It got no goal and no permit.

**Cause.** A new leader knew nothing to be durable until an entry of its own was.

**Fix.** It starts from the durable index in the log ([CO11](CO11-an-ending-was-shown-of-a-rollout-that-could-be-lost.md)). If the service has changed since, the rule of [CO10](CO10-a-later-order-hid-a-rollback.md) publishes the rollback.

**Cost.** As for those two.

**Test.** `TestANewLeaderWithoutStoresBringsAHostToTheGoal`.
