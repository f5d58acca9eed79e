# HO102. A lost log kept a service without data down

**Found by** a tester (a model) that tried to break the fixes for hosts.

**How it showed.** `--identity` and `--data` were both mounts, and the latter was emptied. The home had held a log, or a scratch file that was long gone.

**Cause.** The fix of CO47 records a home for any file, and dropped a record only at a start.

**Fix.** Only in part. A drain now drops the records of homes whose files have been deleted. Not recording hidden files that a start has made was tried, and lost writes (HO105). Nor can logs be left out: in one history `orders.log` is a log, and in the other it is all that a store has.

**Cost.** Such a service waits for the `rm` that `status` names.

**Test.** `TestAHomeIsNotMissedForAFileThatWasDeletedBeforeTheDrain` in internal/host/volume.

**Later** the loss itself was made rarer. If both are mounts, homes go under `--volumes`, which an agent with a mounted `--data` needs anyway (`TestAHomeIsWithTheVolumesIfTheIdentityIsAMountPoint`).
Without that flag no place is left: either mount may be emptied. A home within the identity would be deleted by the runbook's way of enrolling again. That a file has never been read shows nothing, since a store reads its log only at its next start.
The cost is that of HO51, for such an agent only: if the disk of its volumes hangs, a service without data cannot be started either. A home that is lost with `--data` is worse.
