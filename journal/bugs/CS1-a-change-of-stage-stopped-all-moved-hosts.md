# CS1. A change of a stage's hosts stopped all of the moved hosts at once

**Found by** a tester (a model), on real processes.

**How it showed.** Under `max_unavailable: 1`, three of five hosts stopped in the same instant.

**Cause.** Regrouping assigned hosts another release, and neither deferred them nor began turns.

**Fix.** After every command, a host that has come to a stage with another release is deferred. That goes by the last goal, so it holds for files, labels and overtaking rollouts alike.

**Cost.** Moved hosts take as long as their turns do.

**Test.** `TestHostsThatAFileMovesToAnotherStageTakeTurns` in internal/control/rollout.
