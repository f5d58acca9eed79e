# CO139. A new leader without stores could not remove the dead one

**Found by** a tester (a model), in "core-fixes-2".

**How it showed.** The leader and every store were lost together. `controllers remove` was refused, so the other two stayed a bare majority that could confirm nothing.

**Cause.** The voters change only once their last change [is durable](../bare-majority.md). What is durable was known only to the leader that had seen it, and a bare majority without stores can make nothing durable to learn it again.

**Fix.** Each entry carries the highest index that its leader, or an earlier one, had seen become durable without an `overrule`. A new leader reads that from the end of its log. The founders' own configuration needs no proof.
Followers could have asked the leader once a second instead, but would have forgotten it at a restart.

**Cost.** Nine bytes in each entry, which earlier versions pass over. The refusal stays for a log that only 0.3.0 has written since its last change of controllers.

**Test.** `TestANewLeaderWithoutStoresCanRemoveTheDeadOne`. `TestANewLeaderWaitsForAChangeThatWasNeverDurable` shows that the hole stays shut.
