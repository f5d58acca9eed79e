# U4: A restore could lose a hotfix

**Found by** a model that read the code and the manual.

**How it showed.** It did not show with a plain `keep`: the service stays frozen, and `thaw` needs `--replace-hotfix`. But `keep --recorded --thaw` took hosts off the hotfix and let commits without it ship.

**Cause.** Only the kept release was asked whether it is a commit's.

**Fix.** The service stays frozen if the last goal has a hotfix that the kept release lacks.

**Cost.** None.

**Test.** `TestNoCommitReplacesAHotfixWhoseRecordIsLost`, `TestAChoiceAtKeepThatTakesHostsOffALostHotfixLeavesTheServiceFrozen`.
