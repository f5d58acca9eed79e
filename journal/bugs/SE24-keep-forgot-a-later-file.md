# SE24: `keep` forgot a file that was applied after the restore

**Found by** a tester (a model), in "settings".

**How it showed.** Hosts kept the lost settings, and nothing was waiting.

**Cause.** A file that equalled the backup's was no change.

**Fix.** While `keep` is awaited, every `apply` is a change. `keep` drops it if hosts have it.

**Cost.** None.

**Test.** `state.TestAFileThatIsAppliedBeforeKeepRollsOut`
