# TK2: a hotfix ended a pause

**Found by** a tester (a model).

**How it showed.** A hotfix overtook a paused rollout. Once it had failed or been merged, the paused commit went to every host.

**Cause.** `EndRolledBack` kept a pause for three causes only.

**Fix.** It keeps the pause, as a freeze, for every ending but a `rollback` or an `abort` of that very rollout. Those freeze the service themselves if it would try again. See [the rule](../one-check-for-every-step.md).

**Cost.** A paused rollout that a `ship` overtakes, or that gets a verdict, now needs a `thaw` too.

**Test.** `state.TestAPauseOutlastsEveryEndingThatDoesNotNameItsRollout`
