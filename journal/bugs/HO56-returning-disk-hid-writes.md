# HO56. A returning disk hid newer writes

**Found by** a tester (a model) that tried to break the fixes for data folders.

**How it showed.** An operator accepted an empty start. The disk was later mounted over the new folder, and the program started on the old files.

**Cause.** Any other folder with files counted as a restored copy.

**Fix.** One on another mount is refused.

**Cost.** To put a new disk at the same path, remove the record.

**Test.** `TestOldFilesBeneathAMountPointDoNotStandInForTheDisk` in internal/host/volume.
