# HO1. A database started empty when its disk was not mounted

**Found by** a tester (a model), in "hosts".

**How it showed.** Redis had an absolute `run.data`. After a reboot without that disk it served empty, and counted as healthy.

**Cause.** The supervisor made any folder that was missing.

**Fix.** The agent keeps a record of each folder beside the host's identity, and looks for the folder before it stops or starts anything. See [the design](../records-of-data-folders.md). A missing folder, an empty one in its place and an unmounted disk are all refused.

**Cost.** A host whose folder is missing starts no program of that service until an operator acts. The identity folder has new files.

**Test.** `TestNoEmptyVolumeStandsInForOneWhoseDiskIsMissing` in internal/host/volume. `TestOldFilesBeneathAMountPointDoNotStandInForTheDisk` in internal/host/volume.

**Later** an upgraded agent learnt to miss an absolute folder of which it has no record yet, by its memory of having started the release. `TestAFolderOfAnEarlierVersionIsMissedWithoutARecord` shows it.
