# CN151. Tests that crashed before `grep` shipped

**Found by** a tester (a model), in "connectors-4".

**How it showed.** `if ./tests | grep FAILED; then exit 1; fi` passed if the tests printed nothing.

**Cause.** A writer's failure counted only if the reader said yes.

**Fix.** Where a yes makes the script give up, it counts either way. Waiting for a server, or looking for a tool, works as before. A row of an older test asserted the bug, and was replaced.

**Cost.** None.

**Test.** `TestAFailureDoesNotChooseTheBranchThatPassesACheck` in internal/support/script.

**What is left.** `if ./tests >log && grep FAILED log; then exit 1; fi` (`CASE=log`) has the form of `if is_release && grep TODO`, in which the first command may say no.
