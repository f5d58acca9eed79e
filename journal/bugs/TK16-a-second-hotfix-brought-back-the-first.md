# TK16: a second hotfix brought back the first, which had been rolled back

**Found by** a tester (a model).

**How it showed.** A hotfix was waiting on top of one that was rolling out. An operator rolled the first back, and the second started by itself with the same fault.

**Cause.** The second was allowed to start whenever the first had failed, whoever had ended it.

**Fix.** A rollback or an abort of a rollout, or any ending while it is paused, calls off a pending hotfix on top of it.

**Cost.** The second must be ordered again.

**Test.** `state.TestToStopAHotfixCallsOffTheOneOnTopOfIt`
