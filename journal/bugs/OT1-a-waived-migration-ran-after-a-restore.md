# OT1: A waived migration ran after a restore

**Found by** a tester (a model), on real processes.

**How it showed.** An operator said `resolve --done --through`. After a restore and `keep --thaw` the commit ran.

**Cause.** An unchanged run in the last goal counted as proof that nothing was lost, but a waiver changes no goal.

**Fix.** After a loss every service with `run.once` waits for `resolve`, unless the last goal shows the very run that is still open. See [What keep may conclude](../what-keep-may-conclude.md).

**Cost.** One `resolve` for each such service, after each restore or overrule.

**Test.** `TestACommitThatWasWaivedInALostOrderDoesNotRun`.
