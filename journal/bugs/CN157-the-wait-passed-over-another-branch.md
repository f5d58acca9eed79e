# CN157: `where --wait` passed over the service of another branch

**Found by** a tester (a model), in "connectors-4".

**How it showed.** A commit that was live in staging was pushed to production, and the wait ended at once with 0.

**Cause.** It waited only for services of the same branch.

**Fix.** Without `--service`, it ends with 0 only once each other branch of that repository has been read since it began.

**Cost.** In such a repository it lasts at least 3 s, and up to one poll more. It runs out while no builder reads the other branch.

**Test.** `cli.TestTheWaitForACommitLastsUntilEveryBranchHasBeenRead`

## What the fix broke

A tester (a model) saw by reading that one service with a deleted branch made every wait run out (TR109). A branch that a builder has just failed to read is now passed over, so a commit that was pushed there in such an outage is not waited for.
