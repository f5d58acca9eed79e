# SE10: `keep` dropped held settings

**Found by** a tester (a model), in "settings".

**How it showed.** They never ran, and applying them again did nothing.

**Cause.** As for SE9.

**Fix.** See [the rule for `keep`](../keep-by-content.md). A held file waits on, unless a later build or file has passed it.

**Cost.** None.

**Test.** `state.TestKeepLeadsWhereTheLostOrdersWouldHave`, which plays each story with and without the restore.
