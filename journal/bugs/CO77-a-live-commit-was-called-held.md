# CO77: after a change of stages, `where` called a live commit held

**Found by** a tester (a model), in "core-3".

**How it showed.** The commit changed no byte, and had waited at a gate.

**Cause.** The new stages took the last one's record, whose equal release had an older commit.

**Fix.** They take the first stage's stable release too.

**Cost.** None.

**Test.** `state.TestRemovingTheStagesKeepsTheNewestSuccessOfTheirRelease`
