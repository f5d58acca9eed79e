# HO110. A login key kept a hung program for ever

**Found by** a tester (a model) that tried to break the fixes for hosts.

**How it showed.** A service without data hung, and was never replaced, because its `run.user` had `~/.ssh/authorized_keys`.

**Cause.** The fix of OP60 counted every file that was not as in `/etc/skel`.

**Fix.** A login's files never count, nor do hidden files from before the host first looked into that home. Other files still do, since an upgraded host cannot tell when a store began.

**Cost.** A hidden dump that is older than the upgrade, or than an emptied `--data`, is not protected until it has changed.

**Test.** `TestAUsersLoginAndOlderHiddenFilesShowNoStore` in internal/host/volume.
