# K52: `rollback --to` named only one release as withdrawn

**Found by** a model that followed the manual.

**How it showed.** Across two releases, the output left the older one out.

**Cause.** The answer has only the newest rollout.

**Fix.** The command lists the others that have the same stamp, among the last 200 rollouts.

**Cost.** One more read.

**Test.** `cli.TestARollbackNamesEachReleaseThatItWithdrew`
