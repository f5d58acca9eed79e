# BY41: the last holder of a build was retired just after the other was lost

**Found by** a tester (a model), in "host-fixes".

**How it showed.** One store lost its disk, and the other was retired 8 s later.

**Cause.** The record counts a lost store for 30 s.

**Fix.** The leader also asks which stores are connected. It waits 5 s for them, since they have to connect again after an election.

**Cost.** For the seconds before a dead store's connection times out, it still counts.

**Test.** `rollout.TestTheLastWordOfAStoreThatIsGoneLetsNoOtherRetire`, and the tester's script.
