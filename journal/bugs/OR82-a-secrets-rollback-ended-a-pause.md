# OR82: the rollback of a secret ended a pause

**Found by** a tester (a model), in "gate-fixes".

**How it showed.** The train sent the paused commit to every host 7 s later.

**Cause.** The first fix of CO72 left that ending out.

**Fix.** It freezes the service too.

**Cost.** None.

**Test.** `state.TestAPauseOutlastsTheRollbackOfASecret`
