# CO60: A restarted leader could not catch up a later controller

**Found by** a tester (a model), in "core-fixes".

**How it showed.** A bare majority of a founder and an emptied later member never served.

**Cause.** The fix of [CO7](CO7-no-leader-after-a-death-in-a-removal.md) held back every configuration that lacked the receiver until it was committed. A restarted leader knows nothing to be committed, and needed that receiver to learn it.

**Fix.** Only a change of the leader's own term is held back.

**Cost.** None.

**Test.** `TestARestartedLeaderCatchesUpAControllerThatIsNoFounder`.
