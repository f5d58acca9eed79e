# CN205. A revert by Gitea's button did not stop a gate

**Found by** a tester (a model), in "connectors-6". It is another form of [CN182](CN182-a-revert-by-a-forges-button.md).

**How it showed.** The bad release passed its gate after its revert had shipped. The revert's subject was `revert ID`, or it had GitHub's `Reverts owner/name#42` under a title of its own.

**Cause.** Only git's line, and a subject that begins with `Revert "`, were looked for.

**Fix.** Gitea's subject names the commit, and a request's number is enough without a title. As before, the revert must leave nothing of the change.

**Cost.** None.

**Test.** `builder.TestARevertByAForgesButtonCountsIfItLeavesNothing`
