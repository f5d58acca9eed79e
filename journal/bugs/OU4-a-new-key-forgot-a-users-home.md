# OU4: Enrolling a host again gave a `run.user` an empty home

**Found by** a tester (a model) of the operator's tools.

**How it showed.** After the identity folder had been emptied, the program started on a new home, and succeeded.

**Cause.** The only trace of a home that had been taken over from 0.4.0 was a record in that folder.

**Fix.** The folder of homes, which outlives the identity, has a link to it. The record is made again from that, unless the operator has moved the files to the service's own home.

**Cost.** None.

**Test.** `TestTheHomeOfAMachinesUserOutlivesANewIdentityFolder`, and the script.

**A second cause.** If a host of 0.4.0 got the new package and an empty `--data` together, nobody looked into the user's home (`CASE=emptied`). Only the agent's memory had said that there was one.
The goal now says so too ([homes-from-0.4.0](../homes-from-0.4.0.md)), and `TestAHostWithoutAMemoryLearnsOfAFormerHomeFromTheGoal` shows that.
