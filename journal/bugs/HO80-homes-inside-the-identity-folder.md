# HO80. Emptying a mounted identity folder deleted every home

**Found by** a tester (a model) that read the fixes for hosts.

**How it showed.** The runbook has that folder emptied after a revocation.

**Cause.** A fix for a form of CO47 had put the homes inside it.

**Fix.** That fix was undone, since emptying the identity is as ordinary as emptying `--data`. `--volumes` is no better place: a home would start empty without its disk (HO52).

**Cost.** That form of CO47 is open again.

**Test.** `TestAHomeOutlivesAnEmptiedIdentityThatIsAMountPoint` in internal/host/volume.
