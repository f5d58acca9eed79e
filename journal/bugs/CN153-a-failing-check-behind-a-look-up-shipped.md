# CN153. A failing check behind a look-up shipped

**Found by** a tester (a model), in "connectors-4".

**How it showed.** `$(git ls-files | xargs ./lint)` was allowed to fail.

**Cause.** Only a pipeline's first command decided whether it looks something up.

**Fix.** All the others must be filters, and `find -exec` is none.

**Cost.** None.

**Test.** `TestAFailureDoesNotChooseTheBranchThatPassesACheck` in internal/support/script.
