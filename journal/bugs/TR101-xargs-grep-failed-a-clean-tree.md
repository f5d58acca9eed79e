# TR101. `xargs grep` failed a clean tree

**Found by** a tester (a model), in "train-fixes-2", whose script shows it.

**Cause.** CN153's fix took it for a check.

**Fix.** A search through `xargs` or `find -exec` may find nothing.

**Cost.** None.

**Test.** `TestStricterChecksSpareSoundScripts`.
