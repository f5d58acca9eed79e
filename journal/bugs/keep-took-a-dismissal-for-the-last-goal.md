# `keep` took a dismissal for the last goal

**Found by** a tester (a model), by reading, in "operations-4". Three tries on real processes did not show it.

**How it showed.** In a test of the state, a plain `keep` was accepted on a goal that names no release.

**Cause.** A host that has left a service keeps only its dismissal, and gives that if asked. With empty relays and no member left, that is the newest goal.

**Fix.** It counts as no answer, so the operator must choose.

**Cost.** None.

**Test.** `TestKeepDoesNotTakeADismissalForWhatHostsRun`.
