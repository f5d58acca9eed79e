# CN177: the dashboard called a commit at a gate "Shipped"

**Found by** a tester (a model), in "connectors-5".

**How it showed.** The commit had been held, overtaken and freed.

**Cause.** The page compared only the numbers of the commit and of each stage's newest.

**Fix.** A stage's status lists the commits that it leaves out.

**Cost.** None.

**Test.** `web.TestApprovingAStage`
