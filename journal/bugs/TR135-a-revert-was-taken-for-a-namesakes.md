# TR135. A button's revert was taken for that of a later request with the same title

**Found by** a tester (a model), in "train-fixes-3". The fixes of [CN182](CN182-a-revert-by-a-forges-button.md) and TR132 caused it.

**How it showed.** `where` called a commit reverted that every host had, and the reverted one live.

**Cause.** The newest commit of that title was chosen. The later check accepts a merge that is undone to either parent, and the second merge seemed to be.

**Fix.** Of the newest 20 with that title or number, the one is chosen whose change to the branch was there before the revert, and is gone after it.

**Cost.** Up to two trial merges for each of those.

**Test.** `TestARevertByAForgesButtonCountsIfItLeavesNothing` now has such a namesake, and the script.
