# CO64: with one store down, a new service waited for `keep`

**Found by** a tester (a model), in "core-fixes".

**How it showed.** `ship` was refused, in a fleet that had once been restored.

**Cause.** Any silent store was taken to have forgotten builds.

**Fix.** A build that has run was in two regions, so the stores of one hide nothing. A new service gives out no goal before its first rollout in any case.

**Cost.** None.

**Test.** `rollout.TestTheSilentStoresOfOneRegionHideNoService`
