# M34: a rollout opened with one copy

**Found by** a tester (a model), in "bytes".

**How it showed.** Ten seconds after a store had died with its disk, a rollout opened and succeeded.

**Cause.** A build stays ready for 30 s on the last word of a store, so that a failover does not reset the trains.

**Fix.** Partly. The first wave needs stores of two regions that have not been lost since they spoke.

**What remains.** The build is still shown as ready for those 30 s. Damage that nobody has read cannot be told from none. A rollout that has opened goes on, since stopping it would take hosts back for want of a copy that they hold.

**Cost.** After a failover, a first wave waits for the stores to connect.

**Test.** `rollout.TestNoRolloutOpensOnTheLastWordOfAStoreThatIsGone`

## Why the rest has no fix

A store whose connection broke ten seconds ago may have lost its disk, or may be connecting to a new leader. A chunk that nobody has read since it was written may be sound or spoilt. In each pair the leader has heard the same. `knownbugs/run M34` shows the first.
