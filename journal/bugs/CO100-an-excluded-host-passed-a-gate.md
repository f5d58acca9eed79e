# CO100: An excluded host could take a build past a gate

**Found by** a tester (a model), in "report-fixes".

**How it showed.** An excluded host enrolled again in a later stage, and served the unapproved build there.

**Cause.** A host that is excluded or retired leaves the count and stays in its wave. OP26's check looked only at the count.

**Fix.** It looks at the waves too.

**Cost.** Such a move waits for the rollout.

**Test.** `TestAnExcludedHostCannotTakeItsWaveToALaterStage`.
