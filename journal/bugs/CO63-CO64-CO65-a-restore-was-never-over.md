# CO63: A restore affected services that were deleted long after it

**Found by** a tester (a model), in "core-fixes".

**How it showed.** A service was deleted and created again in a fleet that had once been restored. A host that had been off ran the old program for good. With a store away, `keep` was demanded, and deleted the new service (CO64). A deletion from before the backup no longer reached a host once the keys had been retired, and that host kept dropping its relay (CO65).

**Cause.** The fix of [SE16](SE16-apply-believed-one-empty-store.md) doubted every absent service, even one whose deletion was known to be its last goal. That of SE17 signed a deletion again under its old epoch, which relays ignored.

**Fix.** A restore marks the services that are deleted at that time, and only those are doubted. A relay takes a new signature of the goal that it has.

**Cost.** A new name still needs `keep` if it is created while a store is away.

**Test.** `TestAServiceThatWasDeletedSinceARestoreIsCreatedAsUsual` and `TestARelayHandsOutTheNewestSignatureOfAGoal`.
