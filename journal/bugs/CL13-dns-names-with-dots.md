# CL13, CL19: `dns` misread names with dots, and names in mixed case

**Found by** a tester (a model).

**How it showed.** A service or a label's value with a dot, and the label `name`, got an empty answer (CL13). Without a leader, a query in mixed case got none (CL19).

**Cause.** A name was split at every dot, and another spelling was tried only after the leader had refused the first.

**Fix.** Every way of reading the name is tried, first against the lists that are known. An unknown label still gives an empty answer, since its hosts may all be drained, but that is now logged.

**Cost.** A name for which there is no list costs up to two calls for each of its parts.

**Test.** `TestNamesWithDotsAndInMixedCaseAreAnsweredWithoutALeaderToo`, and the scripts.
