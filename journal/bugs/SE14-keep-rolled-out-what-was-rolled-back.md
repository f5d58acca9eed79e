# SE14: `keep` rolled out settings that had been rolled back

**Found by** a tester (a model), in "settings".

**How it showed.** All hosts got them within seconds.

**Cause.** It ended their rollout, and left them waiting.

**Fix.** See [the rule for `keep`](../keep-by-content.md). A file that has had its turn, and that hosts lack, is rejected.

**Cost.** One whose build failed for another reason must be applied again too.

**Test.** `state.TestKeepLeadsWhereTheLostOrdersWouldHave`, which plays each story with and without the restore.
