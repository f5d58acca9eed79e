# OP26: A host that enrolled again took a build past a gate

**Found by** a tester (a model), in "operations-2".

**How it showed.** In the first stage's rollout, one of its hosts enrolled again in a later stage's region, and started the build.

**Cause.** Only `hosts label` checked for such a move.

**Fix.** An enrolment makes the same check.

**Cost.** Such a move waits for the rollout.

**Test.** `TestAHostCannotEnrolAgainInALaterStageWhileARolloutCountsIt`.
