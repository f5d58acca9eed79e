# M34: a rollout opened with one copy

**Found by** a tester (a model), in "bytes".

**How it showed.** Ten seconds after a store had died with its disk, a rollout opened and succeeded.

**Cause.** A build stays ready for 30 s on the last word of a store, so that a failover does not reset the trains.

**Fix.** Partly. The first wave needs stores of two regions that have not been lost since they spoke.

**What remains.** The build is still shown as ready for those 30 s. Damage that nobody has read cannot be told from none. A rollout that has opened goes on, since stopping it would take hosts back for want of a copy that they hold.

**Cost.** After a failover, a first wave waits for the stores to connect.

**Test.** `rollout.TestNoRolloutOpensOnTheLastWordOfAStoreThatIsGone`

## It is no longer shown as ready

A store whose connection broke ten seconds ago may have lost its disk, or may be connecting to a new leader. That had been given as proof that no fix exists, but it only rules out a right guess, and "not ready" is safe in both.
So `GetBuild`, by which `publish` and builders wait, says ready only while stores of two regions are in reach. The record keeps its 30 s, so that no train starts again.
After a failover no build is shown as ready until the stores have connected. The test is `TestABuildIsNotShownAsReadyOnTheLastWordOfAStoreThatIsGone`.

## Why the rest has no fix

A store that has been silent for under 4 s may be slow or gone. A chunk that nobody has read since it was written may be sound or spoilt. In each pair the leader has heard the same.
To hold an open rollout for a lost store would roll sound builds back at their deadline, and make no second copy. `knownbugs/run M34` shows that it goes on.
