# CN143: `where --wait` ran out for a culprit that was held

**Found by** a tester (a model), in "report-fixes".

**How it showed.** It exited with 5 after the whole wait, and not with 3.

**Cause.** The fix of CN76 looked only at the stage, which is `held`.

**Fix.** A held commit that is the culprit ends the wait.

**Cost.** None.

**Test.** `cli.TestTheWaitForAHeldCommitEndsOnlyIfItIsTheCulprit`
