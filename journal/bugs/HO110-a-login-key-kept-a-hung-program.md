# HO110. A login key kept a hung program for ever

**Found by** a tester (a model) that tried to break the fixes for hosts.

**How it showed.** A service without data hung, and was never replaced, because its `run.user` had `~/.ssh/authorized_keys`.

**Cause.** The fix of OP60 counted every file that was not as in `/etc/skel`.

**Fix.** A login's files never count. Hidden files from before the host first looked into that home do not prevent the kill of a program that has failed its checks. Ignoring those at a switch too was tried, and lost a store's writes after an upgrade (HO118). Other files still do, since an upgraded host cannot tell when a store began.

**Cost.** A store whose hidden dump is older than the upgrade, or than an emptied `--data`, is killed as in 0.3.0 if it fails its checks and then writes nothing for a whole drain.

**Test.** `TestAUsersLoginAndOlderHiddenFilesShowNoStore` in internal/host/volume.
