# K25. A start in another region stopped a healthy program in vain

**Found by** a tester (a model), in "orders".

**How it showed.** A bad build had migrated its region's database. The earlier one started elsewhere, so the host stopped its program, and served nothing.

**Cause.** Any host of the stage counted as a witness.

**Fix.** Only in part. Until a stop has helped some host, witnesses come from the keeper's region, if it has any. Asking that of every round would take a round for each region and step, and miss the rollback's deadline. Without such a witness, [no fix is possible](../no-full-fix.md).

**Cost.** None.

**Test.** `TestTheFirstWitnessesAreOfTheKeepersRegion` in internal/control/rollout.
