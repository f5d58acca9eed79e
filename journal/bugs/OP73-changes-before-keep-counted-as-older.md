# OP73, OP75. What was changed before `keep` counted as older than what hosts had

**Found by** a tester (a model), in "operations-4".

**How it showed.** A longer `drain`, applied between a restore and `keep`, did not count in its own rollout, and a program was killed while it saved. A secret that was set then gave way to the lost one in a rollback.
The test showed a third form: a secret that only the lost file used was confirmed, and never rolled out.

**Cause.** Revisions and versions went on from the backup's, so lost changes had had the same numbers or higher ones. A secret that the record's file did not use got no revision at all, and so looked as old as the backup.

**Fix.** `keep` raises the numbers of all changes since the loss above those in the last goal, in each of its three forms. During the wait every secret gets a revision.
To skip a million numbers at the restore needs no goal, but operators read and type these numbers.

**Cost.** The revision or version that such an order printed is no longer its number after `keep`.

**Test.** `TestAFileThatIsAppliedBeforeKeepIsNewerThanAllThatHostsHave` and `TestASecretThatIsSetBeforeKeepIsNewerThanAllThatHostsHave`.
