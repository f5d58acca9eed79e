# OP70. `keep` took a rollout over under the backup's policy

**Found by** a tester (a model), in "operations-3", as a lead, and shown in "operations-4".

**How it showed.** A rollout in its last wave, with a bake of five minutes, ended as a success just after `keep`. The backup's file had no bake.

**Cause.** The goal said which hosts had the candidate, and not by what rules. Only a rollout that had yet to reach every host was paused.

**Fix.** The goal carries the running rollout's policy. Comparisons have addresses and commands that hosts must not see, so it has only their digest. If the record's differ, or the goal is of 0.3.0, the rollout is paused, and says why.
To refuse `keep` until the right file is applied would have stranded an operator whose file had changed since the rollout began.

**Cost.** Some tens of bytes in a goal while a rollout runs.

**Test.** `TestKeepTakesARolloutOverWithItsOwnBake` and `TestKeepPausesARolloutWhoseChecksAreLost`.
