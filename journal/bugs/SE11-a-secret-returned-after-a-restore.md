# SE11: a secret that was rolled back returned after a restore

**Found by** a tester (a model), in "settings".

**How it showed.** The rollback of a later build sent it to all hosts.

**Cause.** `keep` rejected only files.

**Fix.** See [the rule for `keep`](../keep-by-content.md). A version that is higher than what hosts have, and is not upcoming, is rejected.

**Cost.** None.

**Test.** `state.TestKeepLeadsWhereTheLostOrdersWouldHave`, which plays each story with and without the restore.
