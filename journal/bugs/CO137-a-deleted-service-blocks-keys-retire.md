# CO137. A deleted service blocked `keys retire` after a restore

**Found by** a tester (a model), in "core-fixes-2".

**How it showed.** A service was created and deleted after the backup. After the restore, the former keys could not be retired until it had been applied again.

**Cause.** The fix of OP42 went by the epoch of a relay's goal, which does not say that the goal is a deletion. The refusal was also worded as a loss of the majority.

**Fix.** Relays say so, and such a service does not count as lost.

**Cost.** None. With a relay of 0.3.0 the refusal stays until that is upgraded.

**Test.** `TestAServiceThatWasDeletedSinceTheBackupIsNotLost`, and the script.
