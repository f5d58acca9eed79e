# GE21. A broken tip at a restore held sound commits up

**Found by** the lab's `chaos`, run by a tester (a model).

**How it showed.** After `keep --thaw`, a sound commit waited for a tip that did not build, and that was not reverted, as if it might be the fix of a rollback. There had been none.

**Cause.** `keep` always put the floor at the head. It could not tell whether a lost abort or force push had set one.

**Fix.** The goal says whether a floor holds. If none did, the floor is at the commit that hosts run.
To go by the bars alone was the first idea, but an abort bars nothing, and its commit could then have shipped without its fix.

If no builder has reported the hosts' commit by the time of `keep`, the floor follows the head until one does, and then stays at that commit. A rollback or a force push meanwhile keeps it at the head.

**Cost.** A force push that sets a floor makes a new goal.

**Test.** `TestAfterKeepACommitMayShipWithoutTheHeadUnlessAFloorWasLost`, `TestAfterKeepTheFloorStopsAtTheHostsCommitOnceThatIsReported`.
