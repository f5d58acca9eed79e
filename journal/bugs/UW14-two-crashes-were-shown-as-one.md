# UW14: `events` showed two crashes of one host as one

**Found by** a tester (a model).

**How it showed.** Both fell in one second.

**Cause.** A relay keeps a set of hosts for each thing and second, and a set cannot count.

**Fix.** A host that is in the set already goes into a further one.

**Cost.** None for a wave. Over 16 repeats in one second are still joined.

**Test.** `TestTwoEventsOfOneHostInOneSecondAreBothKept`, and the script.
