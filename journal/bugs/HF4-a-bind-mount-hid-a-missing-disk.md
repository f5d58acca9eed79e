# HF4: A bind mount hid that the disk of a writable mount was missing

**Found by** a tester (a model) who read the fix of OU7.

**How it showed.** After a boot without the disk, a container started on the folder beneath, and confirmed writes. Its mount named a bind mount of that disk, or a folder above it.

**Cause.** The check asked only whether the recorded mount point was one.

**Fix.** The record has the kind of file system and the folder of it that the mount shows, for the folder's own mount and for each disk within it. Device numbers and ids were rejected, since some change at a reboot.

**Cost.** After a disk within such a folder has been removed on purpose, the next start waits for the `rm` that `status` gives. `run.data` has no such check of the disks within it.

**Test.** `TestNeitherABindMountNorAFolderAboveHidesThatADiskIsMissing`, and the script with both cases.
