# TR102. A look-up failed the build

**Found by** a tester (a model), in "train-fixes-2", whose script shows it.

**Cause.** CN152's fix excused none before `|| die`, and CN153's knew too few filters.

**Fix.** Look-ups are excused there, and only `xargs` with a command, or a program named by its path, makes a pipeline a check.

**Cost.** None.

**Test.** `TestStricterChecksSpareSoundScripts`.
