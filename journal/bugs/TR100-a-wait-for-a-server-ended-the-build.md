# TR100. A wait for a server ended the build

**Found by** a tester (a model), in "train-fixes-2", whose script shows it.

**Cause.** CN151's fix took a bare `return` for giving up.

**Fix.** Only a branch that ends the script with a failure counts.

**Cost.** None.

**Test.** `TestStricterChecksSpareSoundScripts`.
