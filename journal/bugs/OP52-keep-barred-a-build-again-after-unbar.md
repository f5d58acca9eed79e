# OP52: `keep` barred a build that was rolling out again after `unbar`

**Found by** a tester (a model), in "operations-3".

**How it showed.** Its rollout was rolled back, and every host left it.

**Cause.** A build stays among the goal's withdrawn ones until it has succeeded again, and `keep` took that for a bar.

**Fix.** A build that the goal assigns is not barred. It stays withdrawn, so that no host falls back on it.

**Cost.** None. A bar that was lifted, with no rollout since, still comes back.

**Test.** `state.TestKeepTakesOverTheRolloutOfABuildWhoseBarWasLifted`
