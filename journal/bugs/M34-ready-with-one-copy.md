# M34: a rollout opened with one copy

**Found by** a tester (a model), in "bytes".

**How it showed.** Ten seconds after a store had died with its disk, a rollout opened and succeeded.

**Cause.** A build stays ready for 30 s on the last word of a store, so that a failover does not reset the trains.

**Fix.** Partly. The first wave needs stores of two regions that have not been lost since they spoke.

**What remains.** The build is still shown as ready for those 30 s. Damage that nobody has read cannot be told from none. A rollout that has opened goes on, since stopping it would take hosts back for want of a copy that they hold.

**Cost.** After a failover, a first wave waits for the stores to connect.

**Test.** `rollout.TestNoRolloutOpensOnTheLastWordOfAStoreThatIsGone`

## A try that was undone

"Not ready" looked safe both for a store that has lost its disk and for one that is connecting to a new leader. So `GetBuild` said ready only while stores of two regions were in reach.
After a failover it then called sound builds not ready, which is a wrong answer too, and a more common one ([FL12](FL12-a-new-leader-called-a-build-not-ready.md)). It was undone.
Not tried: giving no answer at all while the leader is in doubt. That would hold such reads up for as long as 30 s.

## Why the rest has no fix

A store whose connection broke ten seconds ago may have lost its disk, or may be connecting to a new leader. A chunk that nobody has read since it was written may be sound or spoilt. In each pair the leader has heard the same.
To hold an open rollout for a lost store would roll sound builds back at their deadline, and make no second copy. `knownbugs/run M34` shows both.

**Later.** Readiness got [a third value](../readiness-unknown.md).
