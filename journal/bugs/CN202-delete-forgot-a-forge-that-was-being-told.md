# CN202. `delete` forgot a forge that was still being told

**Found by** a tester (a model), in "connectors-6".

**How it showed.** While the forge was down, `source` was removed and the service deleted. A commit's status stayed pending for good.

**Cause.** The deletion cleared what the removal had yet to tell.

**Fix.** It keeps that.

**Cost.** None.

**Test.** `state.TestAForgeIsToldOfTheCommitsThatARemovedSourceDrops`
