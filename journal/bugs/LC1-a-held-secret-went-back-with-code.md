# LC1: a secret that 0.4.0 had stored as held went back with its build

**Found by** a tester (a model).

**How it showed.** The build that carried it was rolled back during its rollout, and hosts had the replaced value again.

**Cause.** Only a success made the version the stage's own.

**Fix.** An operator's rollback keeps the versions of the rollout that it ends, as in TK13. If the rollout fails by itself the version goes back with it, since it may be the fault.

**Cost.** None.

**Test.** `state.TestAVersionThatWasStoredAsHeldOutlastsTheRollbackOfItsBuild`
