# SE12: settings that were rolled back returned after a restore

**Found by** a tester (a model), in "settings".

**How it showed.** The rollback of a later build sent them to all hosts.

**Cause.** A lost rollback was seen only if the stable sequence had fallen.

**Fix.** See [the rule for `keep`](../keep-by-content.md). A release that the goal passes over, for an earlier one of the same commit, has been withdrawn.

**Cost.** The goal names five good releases, so a rollback that four successes have followed is not seen.

**Test.** `state.TestKeepLeadsWhereTheLostOrdersWouldHave`, which plays each story with and without the restore.
