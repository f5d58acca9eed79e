# CS6: a plain thaw was accepted after a second, deeper rollback

**Found by** a tester (a model).

**How it showed.** The newest commit was rolled back, another was merged, and the one before was rolled back too. `thaw` took the merge for the cure.

**Cause.** The check went by the rollback of the newest commit.

**Fix.** It also goes by the latest rollback.

**Cost.** None.

**Test.** `state.TestAThawAnswersToTheLatestRollback`
