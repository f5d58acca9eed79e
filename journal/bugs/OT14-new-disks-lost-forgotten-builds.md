# OT14: New disks lost forgotten builds

**Found by** a tester (a model), on real processes.

**How it showed.** After a restore, each store got a new disk in turn, and said that it was whole. The builds of a service that the backup lacked were gone.

**Cause.** Those builds were in no catalogue, so no store fetched them.

**Fix.** The catalogue has a second list, of what any store keeps for a service that is not on record. Stores fetch those, count as behind until they have them, and keep them as forgotten. In the ordinary list they would have been deleted 30 s after the last store that offered them had gone. A store does not fetch again what has expired there, or two stores would keep each other's copies for ever.

**Cost.** A field in the protocol. Stores of 0.5.0 ignore it.

**Test.** `TestEveryStoreIsToHaveTheBuildsOfAForgottenService`, `TestAnEmptyStoreFetchesAndKeepsWhatAnotherHasOfAForgottenService`.
