# OU7: A container started empty when the disk of its mount was missing

**Found by** a tester (a model) of the operator's tools.

**How it showed.** After a boot without the data disk, the program ran on the folder beneath, and confirmed writes that were hidden once the disk was back.

**Cause.** Only `run.data` and homes were recorded.

**Fix.** The disk of each writable mount is recorded too, and no program starts while that is not mounted. The other checks of a data folder do not fit, since such a mount may be shared, or empty after each reboot.

**Cost.** One small file for each such mount.

**Test.** `TestNoProgramStartsWithoutTheDiskOfAWritableMount`, and the script.
