# SE9: `keep` dropped a held secret

**Found by** a tester (a model), in "settings".

**How it showed.** The next build had the old value.

**Cause.** Every change with a lower revision than the stable release was taken to have shipped.

**Fix.** See [the rule for `keep`](../keep-by-content.md). A version that the goal lists as upcoming waits on.

**Cost.** None.

**Test.** `state.TestKeepLeadsWhereTheLostOrdersWouldHave`, which plays each story with and without the restore.
