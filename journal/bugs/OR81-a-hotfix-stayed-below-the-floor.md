# OR81: a fix that was shipped despite a freeze stayed at its gate

**Found by** a tester (a model), in "gate-fixes".

**How it showed.** After a rollback, `ship --commit FIX --despite-freeze` reached only the first stage.

**Cause.** A later commit had raised the floor above it.

**Fix.** While that freeze lasts, the release that the operator named passes the floor.

**Cost.** None.

**Test.** `state.TestAFixThatIsShippedDespiteARollbacksFreezePassesItsFloor`
