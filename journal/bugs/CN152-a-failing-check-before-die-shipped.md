# CN152. A failing check before `|| die` shipped

**Found by** a tester (a model), in "connectors-4".

**How it showed.** `[ -z "$(./lint)" ] || die` passed if the linter crashed.

**Cause.** Only `exit`, `return` and `false` counted as giving up.

**Fix.** So does a function that ends with such an `exit`. Before `|| bad=1`, a failure that makes the test true ends the script.

**Cost.** None.

**Test.** `TestAFailureDoesNotChooseTheBranchThatPassesACheck` in internal/support/script.
