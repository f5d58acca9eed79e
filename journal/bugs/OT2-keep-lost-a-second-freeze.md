# OT2: `keep` lost a second freeze

**Found by** a tester (a model), on real processes.

**How it showed.** The backup had a timed freeze. A later freeze without an end was lost, and commits shipped when the first ran out.

**Cause.** The goal has one bit for all freezes, so the second changed no epoch, and `keep` discarded the goal.

**Fix.** Whatever the last goal shows as frozen stays so until a person thaws it, whatever its epoch. Drains lose their time limits for the same reason. See [What keep may conclude](../what-keep-may-conclude.md).

**Cost.** After a loss during a freeze of the fleet, each service needs a `thaw` of its own.

**Test.** `TestAFreezeThatWasOrderedDuringAnotherOutlastsARestore`, `TestADrainThatALostOrderHasProlongedDoesNotEnd`.
