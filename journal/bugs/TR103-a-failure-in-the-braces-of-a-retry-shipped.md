# TR103. A failure in the braces of a retry shipped

**Found by** a tester (a model), in "train-fixes-2", whose script shows it.

**Cause.** CN155's fix put no checks there.

**Fix.** They get the usual ones.

**Cost.** None.

**Test.** `TestStricterChecksSpareSoundScripts`.
