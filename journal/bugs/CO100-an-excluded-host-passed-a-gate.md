# CO100: An excluded host could take a build past a gate

**Found by** a tester (a model), by reading the fixes.

**How it showed.** It was only read.

**Cause.** A host that is excluded or retired leaves the count and stays in its wave. OP26's check looked only at the count.

**Fix.** It looks at the waves too.

**Cost.** Such a move waits for the rollout.

**Test.** `TestAnExcludedHostCannotTakeItsWaveToALaterStage`.
