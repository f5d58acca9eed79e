# CO11: An ending was shown of a rollout that could be lost

**Found by** a tester (a model), in "core".

**How it showed.** A `ship` came just after a bare majority had lost its stores. It was shown as rolled back at the deadline. After one lost disk it did not exist, and the same order succeeded.

**Cause.** The ending was shown because a later leader would repeat it, without asking whether that leader would know the rollout.

**Fix.** The record has the entry that accepted the newest rollout, and its ending waits until that is durable. No further rollout is accepted meanwhile. A new leader knew nothing to be durable, and so would never have shown an ending without stores. Therefore ticks now write the durable index to the log.

**Cost.** One more small entry after each acceptance, and half a second after each burst of decisions. Three new fields. If the leader and the stores are lost before that entry, the ending waits past the deadline for a store or a controller: such a rollout looks just like one that can be lost.

**Test.** `TestNoEndingIsShownOfARolloutThatOneDiskCanLose`, and `TestANewLeaderWithoutStoresEndsARolloutThatWasDurable` for what must stay.
