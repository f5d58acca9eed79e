# OR37: `keep` forgot the backup's earlier releases

**Found by** a tester (a model), in "orders".

**How it showed.** `rollback` and `rollback --to` had no build to go to.

**Cause.** It emptied every stage.

**Fix.** See [the rule for `keep`](../keep-by-content.md). They stay. Until the next success the goal does not name those that the last one left out.

**Cost.** A release that neither the backup nor the goal has is skipped by a rollback.

**Test.** `state.TestKeepLeadsWhereTheLostOrdersWouldHave`, which plays each story with and without the restore.
