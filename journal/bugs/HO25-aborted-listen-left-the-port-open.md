# HO25. An aborted change of `listen` left the service's port unguarded

**Found by** a tester (a model), in "hosts".

**How it showed.** Another service could bind it while there was no supervisor.

**Cause.** Only the ports of the latest start were claimed.

**Fix.** Those of every program that has not ended are, and the claim is made again at each end.

**Cost.** None.

**Test.** `TestTheServingProgramsPortStaysClaimedThroughAnAbortedChange` in internal/host/supervisor.
