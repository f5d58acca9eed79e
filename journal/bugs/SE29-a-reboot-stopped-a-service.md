# SE29: a controller's reboot after a restore stopped a service

**Found by** a tester (a model), in "settings".

**How it showed.** The service had been deleted before the backup, and created again since.

**Cause.** A term that the stores vouched for issued the deleted goal anew.

**Fix.** The record has since come to note that the service may run unrecorded, and no term issues such a goal. The script no longer shows it.

**Cost.** None.

**Test.** `state.TestNothingReissuesADeletionFromBeforeARestore`
