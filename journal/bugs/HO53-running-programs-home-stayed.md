# HO53. The home of a running program stayed in `--data`

**Found by** a tester (a model) that tried to break the fixes for data folders.

**How it showed.** After an upgrade a service was never idle, and lost its home when `--data` was emptied.

**Cause.** Homes moved only with no program running.

**Fix.** The folder is exchanged for a link in one step, which a running program does not notice. The agent does so as it starts. For a home that must cross disks, see [HO58](HO58-home-on-another-disk.md).

**Cost.** None.

**Test.** `TestAHomeLeavesTheDataFolderWhileItsProgramRuns` in internal/host/volume.

**Later** a home that must stay came to be [recorded, and missed](CO47-emptying-data-deleted-the-home.md). `TestAHomeThatCouldNotLeaveTheDataFolderIsFoundOrMissed` shows that.
