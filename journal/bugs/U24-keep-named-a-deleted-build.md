# U24: An early `keep --recorded` named a deleted build

**Found by** a model that read the code and the manual.

**How it showed.** It was not played on real processes.

**Cause.** Until a store had connected, the check went by the backup's record of which stores had the build.

**Fix.** If hosts have left the build, a connected store must have it.

**Cost.** With no store in reach, such a choice is refused. A plain `keep` is not.

**Test.** `TestKeepDoesNotTakeTheRecordsWordThatAStoreHasABuild`.
