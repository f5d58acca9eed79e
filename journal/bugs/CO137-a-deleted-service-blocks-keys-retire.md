# CO137. A deleted service blocks `keys retire` after a restore

**Found by** a tester (a model), in "core-fixes-2". Its script is expected to fail.

**Cause.** The fix of OP42 goes by the epoch of a relay's goal, which does not say that the service was created and deleted after the backup.

**Fix.** None yet: relays would have to say so. OP42's fix stays, since it refuses with a remedy, and that bug stranded hosts. The refusal was also worded as a loss of the majority, which is mended.
