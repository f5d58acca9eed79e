# HO18. A host that had left a service ignored a newly stated `drain`

**Found by** a tester (a model), in "hosts".

**How it showed.** `status` said to state `drain` and apply the file. That did nothing.

**Cause.** A drain reached a host only within a release, and such a host is assigned none. Nor is one of a frozen service, as after the rollback in K26.

**Fix.** Goals and dismissals carry the drain that the file states. It counts on a host that had left when it came (see HO81), and for a program that was being waited for when it came. Letting it count everywhere was rejected: a file that was never approved, or was rolled back, could then have stores killed.

**Cost.** One more field in a goal, and a new goal whenever the stated drain changes.

**Test.** `TestAFileThatStatesADrainEndsAWaitThatNoRolloutReaches` in internal/host/reconcile.
