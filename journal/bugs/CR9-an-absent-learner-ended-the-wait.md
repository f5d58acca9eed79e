# CR9: An absent learner ended the wait for the stores

**Found by** a tester (a model), by reading the boot guard.

**How it showed.** After a `controllers promote` that had not finished, controllers came back with old disks while the stores were down. They elected a leader without a confirmed rollback.

**Cause.** `decideBoot` checked for old disks in two branches. One needed every member to answer, and the other an absent voter. An absent learner fell between them.

**Fix.** `whyDisksMayBeOld` is checked once, after the way of vouching has been chosen. It also replaces the two rules for empty disks. See [waiting-for-every-store](../waiting-for-every-store.md), which also has the cost.

**Test.** `TestAnAbsentLearnerDoesNotEndTheWaitForTheStores`, and the script CR9.
