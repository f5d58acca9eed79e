# HO81. A drain that was never rolled out killed a saving store

**Found by** a tester (a model) that read the fixes for hosts.

**How it showed.** A file with `drain: 1s` was held or rolled back. A later deletion or relabelling used it.

**Cause.** The fix of HO18 gave a host that had left whatever drain the file had.

**Fix.** A file's drain counts only if it arrives once the host has left, or during a wait that has no end.

**Cost.** None.

**Test.** `TestADrainThatWasNeverRolledOutDoesNotCountAtALaterDeletion` in internal/host/reconcile.
