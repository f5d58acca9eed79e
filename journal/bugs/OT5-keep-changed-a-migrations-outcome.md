# OT5: `keep` changed a migration's outcome

**Found by** a tester (a model), on real processes.

**How it showed.** A run that had succeeded after the backup was on record as rolled back.

**Cause.** `endLoss` skipped `endAsInGoal` for services with `run.once`.

**Fix.** It calls that for them too, and the run counts as done.

**Cost.** None.

**Test.** `TestARunThatSucceededAfterTheBackupKeepsItsOutcome`.
