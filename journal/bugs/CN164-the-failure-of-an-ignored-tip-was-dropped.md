# CN164. The published failure of an ignored tip was dropped

**Found by** a tester (a model), in "connectors-4".

**How it showed.** `publish --failed --wait` exited with 0, and the bad commit before it waited for ever.

**Cause.** Only a build made such a tip stand for the commits before it.

**Fix.** A failure is recorded for the last commit that counts. A first try recorded it for the tip, and so blamed a commit of documents.

**Cost.** None.

**Test.** `TestThePublishedFailureOfAnIgnoredTipCountsForTheCommitsBeforeIt`.
