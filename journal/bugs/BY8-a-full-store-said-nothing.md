# BY8: a full store said nothing

**Found by** a tester (a model), in "bytes".

**How it showed.** A rollout ran into its deadline, while `doctor` and `/healthz` were content.

**Cause.** Only a worker that had a copy reported failure, and a full disk refuses the copy.

**Fix.** The store is failing while the disk refuses a build that the swarm fetches, and for a minute after it has refused an upload. Both count in `store_failures_total`, and `/healthz` answers 503.

**Cost.** None.

**Test.** `store.TestAStoreWithNoRoomForAnothersBuildSaysSo`, `TestAStoreWithNoRoomForAnUploadSaysSo`
