# CN155. A retry with braces ended at its first try

**Found by** a tester (a model), in "connectors-4".

**How it showed.** `./fetch && { echo fetched; break; }` failed a sound commit.

**Cause.** Only a bare `break` made a line a try.

**Fix.** The last command in braces counts. `&& continue` handles a failure too.

**Cost.** None.

**Test.** `TestAFailureDoesNotChooseTheBranchThatPassesACheck` in internal/support/script.
