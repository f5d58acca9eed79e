# HO57. A second service took a store's folder by a bind mount's path

**Found by** a tester (a model) that tried to break the fixes for data folders.

**How it showed.** As in HO35.

**Cause.** Only paths were compared.

**Fix.** The folder and those above it are compared by inode too.

**Cost.** None.

**Test.** `TestOldFilesBeneathAMountPointDoNotStandInForTheDisk` in internal/host/volume.
