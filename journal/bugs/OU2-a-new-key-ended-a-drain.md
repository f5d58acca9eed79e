# OU2: A restore ended the drain of a host with a new key

**Found by** a tester (a model), under a random load on real processes.

**How it showed.** A drained host enrolled again after the backup. After a restore and `keep`, it started its programs.

**Cause.** Its record was made anew from its certificate, with the old record's exclusion and without its drain.

**Fix.** The drain is copied too. `keep` also gives an order to every host that the last goal shows as drained, as for [OT3](OT3-a-forgotten-host-lost-its-drain.md).

**Cost.** None.

**Test.** `TestADrainedHostThatHasEnrolledAgainStaysDrainedThroughARestore`.
