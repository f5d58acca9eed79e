# GE3: `keep` withdrew a success that stood

**Found by** `fleetwave-lab explore --days`, in virtual time, with seed 79.

**How it showed.** Two commits shipped before a backup. The older build was shipped again, and barred. After a restore and `keep`, its first success was shown as withdrawn, and its commit as `failed`.

**Cause.** Every success of a build that the goal bars was taken to have been withdrawn.

**Fix.** A withdrawal takes every later build with it. So a success stands if the goal still names a later build of the record's.

**Cost.** None.

**Test.** `explore.TestWhereCallsLiveWhatEveryHostServes`
