# HO58. A home stayed in a `--data` that has a disk of its own

**Found by** a tester (a model) that tried to break the fixes for data folders.

**How it showed.** On an upgraded host, emptying `--data` lost what the program kept there.

**Cause.** Homes were only renamed.

**Fix.** With no program running, one of up to 256 MiB is copied by `cp -a`, which keeps owners and links. Still open: a larger one stays, since it could fill the disk of the identity.

**Cost.** That start waits for the copy.

**Test.** `TestAHomeLeavesADataFolderOnAnotherDisk` in internal/host/volume.

**Later** a home that must stay came to be [recorded, and missed](CO47-emptying-data-deleted-the-home.md). `TestAHomeThatCouldNotLeaveTheDataFolderIsFoundOrMissed` shows that.
