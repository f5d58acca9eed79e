# CN141: `where` called a live commit rolled back

**Found by** a tester (a model), in "report-fixes".

**How it showed.** During a rollback it said so of every earlier commit.

**Cause.** The new list of returning hosts asked only whether the withdrawn release has the commit.

**Fix.** Hosts whose stage keeps the commit are left out.

**Cost.** None.

**Test.** `rollout.TestNoReportTakesARollbackForDoneWhileAHostServesItsBuild`
