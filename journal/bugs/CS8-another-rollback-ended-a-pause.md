# CS8: the rollback of another release ended a pause

**Found by** a tester (a model).

**How it showed.** In a service without a source, a paused rollout was ended by the rollback of a newer release, or of the build beneath its settings. It then set out again by itself.

**Cause.** The cause of TK2, by two other routes.

**Fix.** A rollback keeps the pause of the rollout that it ends, as a freeze, unless it names that rollout.

**Cost.** A `thaw` is needed.

**Test.** `state.TestAPauseOutlastsTheRollbackOfTheBuildBeneathIt`
