# SE17: `keys rotate` after a restore stopped a service

**Found by** a tester (a model), in "settings".

**How it showed.** The service was deleted in the backup, and had been created again since.

**Cause.** A rotation gave the deleted goal a new epoch. So did a later restart on the stores' word.

**Fix.** One function reissues goals, and leaves a deletion from before a restore alone. A first try changed the goal under its old epoch, which the log's records refuse. Instead the leader signs deletions again when keys are retired.

**Cost.** None known.

**Test.** `TestNothingReissuesADeletionFromBeforeARestore`.
