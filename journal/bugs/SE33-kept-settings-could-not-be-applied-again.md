# SE33: settings that `keep` had adopted could not be applied again

**Found by** a tester (a model), in "settings".

**How it showed.** After their rollback, `apply` exited with 0 and did nothing.

**Cause.** No change was on record for the rollback to reject.

**Fix.** See [the rule for `keep`](../keep-by-content.md). The changes of lost releases are recorded.

**Cost.** None.

**Test.** `state.TestKeepLeadsWhereTheLostOrdersWouldHave`, which plays each story with and without the restore.
