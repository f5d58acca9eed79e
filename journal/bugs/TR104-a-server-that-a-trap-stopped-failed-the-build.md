# TR104. A server that a trap had stopped failed the build

**Found by** a tester (a model), in "train-fixes-2", whose script shows it.

**Cause.** K10's fix saw only the shell's own `kill`.

**Fix.** A job that has ended by the time that the trap has counts as stopped. So one that fails just then is missed.

**Cost.** None.

**Test.** `TestStricterChecksSpareSoundScripts`.
