# TK18: a pinned host fell back while no controller answered

**Found by** a tester (a model).

**How it showed.** Its program was killed a few times, and it started an earlier build.

**Cause.** A host that is cut off chooses among the good releases that it remembers, and those included the ones from before the pin.

**Fix.** In a pin's group it has only the pin's release.

**Cost.** Such a host serves nothing while that release cannot start, as the manual says.

**Test.** `reconcile/testdata/pinned-and-cut-off.txt`
