# HO101. A store started on an old copy of its home

**Found by** a tester (a model) that tried to break the fixes for hosts.

**How it showed.** The homes had been copied to a disk that was mounted over them. At a later boot that disk was missing.

**Cause.** Any home with files was taken, and recorded anew.

**Fix.** A home's record is held against its disk as that of a `run.data` folder is. So the host now refuses at the script's first step, until the record is removed.

**Cost.** Moving homes to another disk takes that `rm`.

**Test.** `TestAnOldCopyOfAHomeDoesNotStandInForItsDisk` in internal/host/volume.
