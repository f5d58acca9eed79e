# GE11: `keep --thaw` ended the freeze that it had just made

**Found by** reading the fixes (a model), and reproduced in the state machine.

**How it showed.** A paused rollout was overdue at `keep`. Its end froze the service (CO72), and the same order thawed it.

**Cause.** Only `freeze` noted that the loss was no longer the only reason.

**Fix.** Every new reason does.

**Cost.** None.

**Test.** `state.TestKeepDoesNotThawWhatAnOverduePauseHasFrozen`
