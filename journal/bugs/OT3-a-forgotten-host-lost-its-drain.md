# OT3: A forgotten host lost its drain

**Found by** a tester (a model), on real processes.

**How it showed.** A host that was newer than the backup, drained and off during `keep`, started its programs when it returned.

**Cause.** The order was made up only at `keep`, for hosts on record. The leader then ended the drain for lack of an order.

**Fix.** The leader leaves the drain of a host alone while that is off the record, and the host gets its order back with its record. The first attempt had only the second half: its test passed, and the script still showed the bug.

**Cost.** None.

**Test.** `TestAForgottenHostThatWasDrainedComesBackDrained`, `TestTheLeaderLeavesADrainedHostAloneThatARestoreHasForgotten`.
