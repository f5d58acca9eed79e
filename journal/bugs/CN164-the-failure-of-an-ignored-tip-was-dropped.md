# CN164. The published failure of an ignored tip was dropped

**Found by** a tester (a model), in "connectors-4".

**How it showed.** `publish --failed --wait` exited with 0, and the bad commit before it waited for ever.

**Cause.** Only a build made such a tip stand for the commits before it.

**Fix.** Such a failure is refused, with the command that gives it to the earlier commit. A first try recorded it for the tip, and so blamed a commit of documents. A second was [TR105](TR105-a-failure-was-put-on-an-earlier-commit.md).

**Cost.** That refusal.

**Test.** `TestAFailureThatMayBeAnEarlierCommitsIsNeitherDroppedNorGuessedAt`.
