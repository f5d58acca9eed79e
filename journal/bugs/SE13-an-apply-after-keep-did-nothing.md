# SE13: an `apply` after `keep` did nothing

**Found by** a tester (a model), in "settings".

**How it showed.** It exited with 0, and no host ever got the file.

**Cause.** The backup's file stayed on record, and `apply` compared with that.

**Fix.** See [the rule for `keep`](../keep-by-content.md). The hosts' file is recorded as a change, and `apply` compares with the newest change too.

**Cost.** None.

**Test.** `state.TestKeepLeadsWhereTheLostOrdersWouldHave`, which plays each story with and without the restore.
