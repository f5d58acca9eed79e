# CN151. Tests that crashed before `grep` shipped

**Found by** a tester (a model), in "connectors-4".

**How it showed.** `if ./tests | grep FAILED; then exit 1; fi` passed if the tests printed nothing.

**Cause.** A writer's failure counted only if the reader said yes.

**Fix.** Where a yes makes the script give up, it counts either way. Waiting for a server, or looking for a tool, works as before. A row of an older test asserted the bug, and was replaced.

**Cost.** None.

**Test.** `TestAFailureDoesNotChooseTheBranchThatPassesACheck` in internal/support/script.

**Later.** `if ./tests >log && grep FAILED log; then exit 1; fi` (`CASE=log`) was left, as it has the form of `if is_release && grep TODO`, in which the first command may say no. But they differ: one saves its output
in a file or variable that the rest of the condition reads, which is a pipe by another name. It now has a pipe's rule, unless it is a search or a look-up. The test is `TestACommandThatSavesItsOutputForACheckMustNotFail`.

**What is left.** A command that names its own file, as in `if ./tests -o log && grep FAILED log`, cannot be told from `if is_text log && grep TODO log`. It is in `knownbugs/K10`.
